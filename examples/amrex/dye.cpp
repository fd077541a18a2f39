// An AmrCore solver: a current carries dye round a periodic square, and two finer levels follow it with subcycles.
// The scheme is first-order upwind, with no refluxing. Only the base class and the uses of `steering` are Livesteer's.
//
//     livesteer run --ranks 1 -- ./dye plot_int=50 [max_step=1000] [amr.restart=chk00120]
//     livesteer query amr max dye
//     livesteer command amr refine region=0.1,0.1,0.3,0.3
#include <AMReX_FillPatchUtil.H>
#include <AMReX_PhysBCFunct.H>
#include <AMReX_PlotFileUtil.H>
#include <livesteer_amrex.H>

#include <thread>

using namespace amrex;

class Dye : public livesteer::AmrCore {
public:
    void run() {
        ParmParse inputs;
        inputs.query("max_step", max_step), inputs.query("plot_int", plot_int), inputs.query("regrid_int", regrid_int);
        inputs.query("pause_ms", pause_ms), inputs.query("cfl", cfl), inputs.query("threshold", threshold);
        if (const char* of_branch = std::getenv("LIVESTEER_CHECKPOINT")) restart = of_branch;
        inputs.query("amr.restart", restart);
        restart.empty() ? InitFromScratch(0) : read_checkpoint();

        steering.writable_field("dye", dye, "low = 0, high = 10");
        steering.field("u", u, "unit = 'm/s'");
        steering.parameter("cfl", cfl, "low = 1e-6, high = 0.5");
        steering.parameter("threshold", threshold, "low = 0, doc = 'Cells with more dye are refined.'");
        steering.after_write = [this](const std::string&) { fill_all_ghosts(); };
        steering.start(restart);

        for (bool last = step >= max_step; !last;) {
            advance(0, step, time, dt);
            step++, time += dt;
            std::this_thread::sleep_for(std::chrono::milliseconds(pause_ms));

            Vector<Real> limits;
            const auto end = steering.end_step(step, time, step == max_step, [this](int level) { return stable_dt(level); }, limits);
            dt = limits[0];
            for (int level = 1, cycles = 1; level <= finest_level; level++) dt = std::min(dt, limits[level] * (cycles *= ratio(level)));
            last = end.last;
            if (end.checkpoint || last) write_checkpoint();
            if (last || (plot_int && step % plot_int == 0)) write_plotfile();
        }
        steering.close();
    }

private:
    int max_step = 1'000'000, plot_int = 0, regrid_int = 3, pause_ms = 20, step = 0;
    Real cfl = 0.4, threshold = 0.2, time = 0, dt = 1e-4;
    std::string restart;
    Vector<MultiFab> dye = Vector<MultiFab>(max_level + 1), u = Vector<MultiFab>(max_level + 1);
    static constexpr Real V = 0.3;  // The current along y is uniform, and `u` is the one through the faces along x.

    int ratio(int level) const { return refRatio(level - 1)[0]; }

    Real stable_dt(int level) const { return cfl * geom[level].CellSize(0) / std::max(V, u[level].norm0(0, 0, true)); }

    // Advances a level, then the finer ones in shorter steps. `count` is how many steps the level has taken.
    void advance(int level, int count, Real from, Real by) {
        if (level < max_level && count % regrid_int == 0) regrid(level, from);
        fill(level, dye[level]);
        MultiFab next(grids[level], dmap[level], 1, dye[level].nGrow());
        next.setVal(0);
        const Real along_x = by / geom[level].CellSize(0), along_y = by / geom[level].CellSize(1);
        for (MFIter box(next); box.isValid(); ++box) {
            const auto old = dye[level].const_array(box), speed = u[level].const_array(box);
            const auto out = next.array(box);
            LoopOnCpu(box.validbox(), [&](int i, int j, int k) {
                out(i, j, k) = old(i, j, k) - along_x * (speed(i + 1, j, k) * old(i, j, k) - speed(i, j, k) * old(i - 1, j, k)) -
                               along_y * V * (old(i, j, k) - old(i, j - 1, k));
            });
        }
        std::swap(dye[level], next);
        if (level == finest_level) return;
        const int cycles = ratio(level + 1);
        for (int cycle = 0; cycle < cycles; cycle++) advance(level + 1, count * cycles + cycle, from + cycle * by / cycles, by / cycles);
        average_down(dye[level + 1], dye[level], 0, 1, refRatio(level));
    }

    // Fills `into`, with its ghosts, from this level's dye where there is any, and from the coarser level elsewhere.
    void fill(int level, MultiFab& into) {
        PhysBCFunctNoOp none;
        const Vector<BCRec> periodic{BCRec(BCType::int_dir, BCType::int_dir, BCType::int_dir, BCType::int_dir)};
        if (level == 0) FillPatchSingleLevel(into, 0, {&dye[0]}, {0}, 0, 0, 1, geom[0], none, 0);
        else if (!dye[level].isDefined())
            InterpFromCoarseLevel(into, 0, dye[level - 1], 0, 0, 1, geom[level - 1], geom[level], none, 0, none, 0, refRatio(level - 1), &pc_interp, periodic, 0);
        else FillPatchTwoLevels(into, 0, {&dye[level - 1]}, {0}, {&dye[level]}, {0}, 0, 0, 1, geom[level - 1], geom[level], none, 0, none, 0, refRatio(level - 1), &pc_interp, periodic, 0);
    }

    void fill_all_ghosts() {
        for (int level = 0; level <= finest_level; level++) fill(level, dye[level]);
    }

    template <class Function> void evaluate(int level, MultiFab& data, Function at) {
        const Geometry& it = geom[level];
        for (MFIter box(data); box.isValid(); ++box) {
            const auto out = data.array(box);
            LoopOnCpu(box.fabbox(), [&](int i, int j, int k) {
                out(i, j, k) = at(it.CellCenter(i, 0) - 0.5 * data.is_nodal(0) * it.CellSize(0), it.CellCenter(j, 1));
            });
        }
    }

    void set_current(int level, const BoxArray& boxes, const DistributionMapping& ranks) {
        u[level] = MultiFab(convert(boxes, IntVect(1, 0)), ranks, 1, 2);
        evaluate(level, u[level], [](Real x, Real y) { return 1 + 0.5 * std::sin(2 * M_PI * y) + 0.1 * std::cos(2 * M_PI * x); });
    }

    void MakeNewLevelFromScratch(int level, Real, const BoxArray& boxes, const DistributionMapping& ranks) override {
        dye[level] = MultiFab(boxes, ranks, 1, 1);
        evaluate(level, dye[level], [](Real x, Real y) { return std::exp(-80 * (std::pow(x - 0.5, 2) + std::pow(y - 0.6, 2))); });
        set_current(level, boxes, ranks);
    }

    void RemakeLevel(int level, Real, const BoxArray& boxes, const DistributionMapping& ranks) override {
        MultiFab moved(boxes, ranks, 1, 1);
        fill(level, moved);
        dye[level] = std::move(moved);
        set_current(level, boxes, ranks);
    }

    void MakeNewLevelFromCoarse(int level, Real at, const BoxArray& boxes, const DistributionMapping& ranks) override {
        RemakeLevel(level, at, boxes, ranks);
    }

    void ClearLevel(int level) override { dye[level].clear(), u[level].clear(); }

    void ErrorEst(int level, TagBoxArray& tags, Real, int) override {
        for (MFIter box(dye[level]); box.isValid(); ++box) {
            const auto value = dye[level].const_array(box);
            const auto tag = tags.array(box);
            LoopOnCpu(box.validbox(), [&](int i, int j, int k) {
                if (value(i, j, k) > threshold * (level + 1)) tag(i, j, k) = TagBox::SET;
            });
        }
    }

    void write_plotfile() {
        const std::string folder = Concatenate("plt", step);
        const int levels = finest_level + 1;
        WriteMultiLevelPlotfile(folder, levels, GetVecOfConstPtrs(dye), {"dye"}, geom, time, Vector<int>(levels, step), refRatio());
        for (int level = 0; level < levels; level++) VisMF::Write(u[level], MultiFabFileFullPrefix(level, folder, "Level_", "u"));
    }

    // The header comes last, so a checkpoint that has one is whole.
    void write_checkpoint() {
        const std::string folder = Concatenate("chk", step);
        PreBuildDirectorHierarchy(folder, "Level_", finest_level + 1, true);
        for (int level = 0; level <= finest_level; level++) VisMF::Write(dye[level], MultiFabFileFullPrefix(level, folder, "Level_", "dye"));
        steering.save(folder);
        ParallelDescriptor::Barrier();
        if (ParallelDescriptor::IOProcessor())
            std::ofstream(folder + "/Header") << std::setprecision(17) << finest_level << ' ' << step << ' ' << time << ' ' << dt << '\n';
        steering.saved(folder);
    }

    void read_checkpoint() {
        if (!(std::ifstream(restart + "/Header") >> finest_level >> step >> time >> dt)) Abort(restart + " is not a whole checkpoint");
        for (int level = 0; level <= finest_level; level++) {
            VisMF::Read(dye[level], MultiFabFileFullPrefix(level, restart, "Level_", "dye"));
            SetBoxArray(level, dye[level].boxArray());
            SetDistributionMap(level, dye[level].DistributionMap());
            set_current(level, grids[level], dmap[level]);
        }
    }
};

// The mesh, unless the command line gives another.
void add_default_inputs() {
    const auto add = [](const char* name, auto values) {
        if (!ParmParse().contains(name)) ParmParse().addarr(name, values);
    };
    add("amr.n_cell", std::vector{32, 32}), add("amr.max_level", std::vector{2});
    add("amr.max_grid_size", std::vector{16}), add("amr.blocking_factor", std::vector{4});
    add("geometry.prob_hi", std::vector{1.0, 1.0}), add("geometry.is_periodic", std::vector{1, 1});
}

int main(int argc, char** argv) {
    Initialize(argc, argv, true, MPI_COMM_WORLD, add_default_inputs);
    Dye().run();
    Finalize();
}
