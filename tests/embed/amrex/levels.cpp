// An Amr and AmrLevel code: a source moves along x and leaves heat behind it. The last axis has walls.
// Its state has two components in cells, with ghosts, and one on the faces across the last axis.
#include <AMReX_LevelBld.H>
#include <AMReX_PhysBCFunct.H>
#include <livesteer_amrex.H>

#include <thread>

using namespace amrex;

enum { CELLS, FACES };
constexpr int WALLED = AMREX_SPACEDIM - 1;
Real power = 1;
int laps = 0;
bool cooling = true;

extern "C" void amrex_probinit(const int*, const int*, const int*, const Real*, const Real*) {}

void fill_walls(const Box& box, FArrayBox& data, int first, int count, const Geometry& geometry, Real time,
                const Vector<BCRec>& walls, int first_wall, int first_source) {
    CpuBndryFuncFab{}(box, data, first, count, geometry, time, walls, first_wall, first_source);
}

template <class Function> void for_cells(const Box& box, Function function) {
    for (IntVect cell = box.smallEnd(); box.contains(cell); box.next(cell)) function(cell);
}

struct Level : AmrLevel {
    Level() = default;
    Level(Amr& amr, int number, const Geometry& geometry, const BoxArray& boxes, const DistributionMapping& ranks, Real time)
        : AmrLevel(amr, number, geometry, boxes, ranks, time) {}

    static void declare() {
        BCRec walls;
        for (int axis = 0; axis <= WALLED; axis++) {
            const int kind = axis == WALLED ? BCType::foextrap : BCType::int_dir;
            walls.setLo(axis, kind), walls.setHi(axis, kind);
        }
        const IndexType faces(IntVect::TheDimensionVector(WALLED));
        desc_lst.addDescriptor(CELLS, IndexType::TheCellType(), StateDescriptor::Point, 1, 2, &pc_interp);
        desc_lst.addDescriptor(FACES, faces, StateDescriptor::Point, 0, 1, &face_linear_interp);
        desc_lst.setComponent(CELLS, 0, "Y(age)", walls, StateDescriptor::BndryFunc(fill_walls));
        desc_lst.setComponent(CELLS, 1, "heat", walls, StateDescriptor::BndryFunc(fill_walls));
        desc_lst.setComponent(FACES, 0, "flux", walls, StateDescriptor::BndryFunc(fill_walls));
    }
    static void forget() { desc_lst.clear(); }

    bool is_at_source(const IntVect& cell, Real time) const {
        return std::abs(geom.CellCenter(cell[0], 0) - std::fmod(time, 1.0)) < 0.07 && std::abs(geom.CellCenter(cell[1], 1) - 0.7) < 0.07;
    }

    void initData() override { get_new_data(CELLS).setVal(0), get_new_data(FACES).setVal(0); }
    void init(AmrLevel& old) override {
        start_at(old.get_state_data(CELLS).curTime());
        FillPatch(old, get_new_data(CELLS), 1, state[CELLS].curTime(), CELLS, 0, 2);
        get_new_data(FACES).ParallelCopy(old.get_new_data(FACES));
    }
    void init() override {
        start_at(parent->getLevel(level - 1).get_state_data(CELLS).curTime());
        FillCoarsePatch(get_new_data(CELLS), 0, state[CELLS].curTime(), CELLS, 0, 2);
    }
    void start_at(Real time) { setTimeLevel(time, parent->dtLevel(level), parent->dtLevel(level)), initData(); }

    Real advance(Real time, Real dt, int, int) override {
        for (int kind : {CELLS, FACES}) {
            state[kind].allocOldData(), state[kind].swapTimeLevels(dt);
            MultiFab::Copy(get_new_data(kind), get_old_data(kind), 0, 0, get_new_data(kind).nComp(), get_new_data(kind).nGrow());
        }
        for (MFIter box(get_new_data(CELLS)); box.isValid(); ++box)
            for_cells(box.validbox(), [&](const IntVect& cell) {
                FArrayBox& data = get_new_data(CELLS)[box];
                data(cell, 0) += dt;
                data(cell, 1) += dt * (power * is_at_source(cell, time) - cooling * data(cell, 1));
            });
        if (level == 0) laps = int(time), std::this_thread::sleep_for(std::chrono::milliseconds(20));
        return dt;
    }
    void post_timestep(int) override {
        if (level < parent->finestLevel())
            average_down(parent->getLevel(level + 1).get_new_data(CELLS), get_new_data(CELLS), 0, 2, fine_ratio);
    }

    void errorEst(TagBoxArray& tags, int, int, Real time, int, int) override {
        for (MFIter box(tags); box.isValid(); ++box)
            for_cells(box.validbox(), [&](const IntVect& cell) {
                if (is_at_source(cell, time)) tags[box](cell) = TagBox::SET;
            });
    }

    void computeInitialDt(int finest, int, Vector<int>& cycles, const Vector<IntVect>&, Vector<Real>& dt, Real) override {
        for (int it = 0; it <= finest; it++) dt[it] = it ? dt[it - 1] / cycles[it] : 0.03125;
    }
    void computeNewDt(int finest, int subcycles, Vector<int>& cycles, const Vector<IntVect>& ratios, Vector<Real>&,
                      Vector<Real>& dt, Real stop, int) override {
        computeInitialDt(finest, subcycles, cycles, ratios, dt, stop);
    }
    void post_regrid(int, int) override {}
    void post_init(Real) override {}
};

struct Builder : LevelBld {
    void variableSetUp() override { Level::declare(); }
    void variableCleanUp() override { Level::forget(); }
    AmrLevel* operator()() override { return new Level; }
    AmrLevel* operator()(Amr& amr, int level, const Geometry& geometry, const BoxArray& boxes,
                         const DistributionMapping& ranks, Real time) override {
        return new Level(amr, level, geometry, boxes, ranks, time);
    }
};

int main(int argc, char** argv) {
    Initialize(argc, argv);
    {
        int max_step = -1;
        ParmParse().query("max_step", max_step), ParmParse().query("power", power);
        Builder builder;
        livesteer::Amr amr(&builder);
        amr.writable("heat", "unit = 'K'");
        amr.writable("flux");
        amr.steering.parameter("power", power);
        amr.steering.parameter("laps", laps);
        amr.steering.parameter("cooling", cooling);
        amr.init(0, -1);
        while (amr.okToContinue() && (max_step < 0 || amr.levelSteps(0) < max_step)) amr.coarseTimeStep(-1);
        if (amr.stepOfLastCheckPoint() < amr.levelSteps(0)) amr.checkPoint();
    }
    Finalize();
}
