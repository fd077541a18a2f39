// An Amr code with habits that the adaptor must leave alone. Its time step grows by 2% at most, and lands on each
// output time. It assigns to its parameters, and may move its domain. With `plain=1` it is built on amrex::Amr.
// It takes `steps` steps, and goes on while there is a file named "hold". Each step adds a line to the file "trace".
#include <AMReX_LevelBld.H>
#include <AMReX_PhysBCFunct.H>
#include <AMReX_ParmParse.H>
#include <livesteer.h>

// With `log_format=6`, the adaptor takes every command for one that release 0.3.0 has logged.
inline int stated_log_format(int* format) { return amrex::ParmParse().query("log_format", *format) ? 0 : livesteer_log_format(format); }
#undef livesteer_log_format
#define livesteer_log_format stated_log_format
#include <livesteer_amrex.H>

#include <filesystem>
#include <fstream>
#include <thread>

using namespace amrex;

Real power = 1, ceiling = NAN;

template <class T> T input(const char* name, T value) { return ParmParse().query(name, value), value; }
bool is_held() { return std::filesystem::exists("hold"); }

extern "C" void amrex_probinit(const int*, const int*, const int*, const Real*, const Real*) {}
void no_walls(const Box&, FArrayBox&, int, int, const Geometry&, Real, const Vector<BCRec>&, int, int) {}

struct Level : AmrLevel {
    Level() = default;
    Level(Amr& amr, int number, const Geometry& geometry, const BoxArray& boxes, const DistributionMapping& ranks, Real time)
        : AmrLevel(amr, number, geometry, boxes, ranks, time) {}

    void initData() override { get_new_data(0).setVal(1); }
    void init(AmrLevel&) override {}
    void init() override {}
    void errorEst(TagBoxArray&, int, int, Real, int, int) override {}
    void post_timestep(int) override {}
    void post_regrid(int, int) override {}
    void post_init(Real) override {}

    Real advance(Real, Real dt, int, int) override {
        state[0].allocOldData(), state[0].swapTimeLevels(dt);
        MultiFab::Copy(get_new_data(0), get_old_data(0), 0, 0, 2, 0);
        get_new_data(0).plus(dt * power, 0, 1);
        if (const int every = input("move_int", 0); every && parent->levelSteps(0) % every == every / 10) move();
        for (MFIter box(get_new_data(0)); box.isValid(); ++box) {
            const auto values = get_new_data(0).array(box);
            LoopOnCpu(box.validbox(), [&](int i, int j, int k) { values(i, j, k, 1) = parent->Geom(0).CellCenter(i, 0); });
        }
        if (is_held()) std::this_thread::sleep_for(std::chrono::milliseconds(5));
        return dt;
    }
    void move() {
        RealBox domain = parent->Geom(0).ProbDomain();
        const Real by = parent->Geom(0).CellSize(0);
        domain.setLo(0, domain.lo(0) + by), domain.setHi(0, domain.hi(0) + by);
        for (int level = 0; level <= parent->maxLevel(); level++) {
            Geometry moved = parent->Geom(level);
            moved.ProbDomain(domain);
            parent->SetGeometry(level, moved);
        }
    }

    void computeInitialDt(int, int, Vector<int>&, const Vector<IntVect>&, Vector<Real>& dt, Real) override { dt.assign(dt.size(), 0.01); }
    void computeNewDt(int, int, Vector<int>&, const Vector<IntVect>&, Vector<Real>&, Vector<Real>& dt, Real stop, int) override {
        const Real left = stop - state[0].curTime();
        dt.assign(dt.size(), std::min({std::max(0.01, 1.02 * dt[0]), 0.02, left}));
    }

    // The background thread of a run with `amrex.async_out` takes the fields only once the file "stall" has gone.
    void checkPointPre(const std::string&, std::ostream&) override {
        if (!AsyncOut::UseAsyncOut()) return;
        AsyncOut::Submit([] {
            while (std::filesystem::exists("stall")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
        });
    }
};

struct Builder : LevelBld {
    struct Descriptors : AmrLevel {
        using AmrLevel::desc_lst;
    };
    void variableSetUp() override {
        Descriptors::desc_lst.addDescriptor(0, IndexType::TheCellType(), StateDescriptor::Point, 0, 2, &pc_interp);
        Descriptors::desc_lst.setComponent(0, 0, "heat", BCRec(), StateDescriptor::BndryFunc(no_walls));
        Descriptors::desc_lst.setComponent(0, 1, "place", BCRec(), StateDescriptor::BndryFunc(no_walls));
    }
    void variableCleanUp() override { Descriptors::desc_lst.clear(); }
    AmrLevel* operator()() override { return new Level; }
    AmrLevel* operator()(Amr& amr, int level, const Geometry& geometry, const BoxArray& boxes,
                         const DistributionMapping& ranks, Real time) override {
        return new Level(amr, level, geometry, boxes, ranks, time);
    }
};

// With `die=1` it is killed at the moment when AMReX has given a checkpoint its final name.
struct Mortal : Amr {
    using Amr::Amr;
    void checkPoint() override {
        Amr::checkPoint();
        if (levelSteps(0) && input("die", 0)) std::_Exit(9);
    }
};

void solve(Amr& amr, int& max_step) {
    std::ofstream trace(ParallelDescriptor::IOProcessor() ? "trace" : "/dev/null");
    amr.init(0, input("end", -1.0));
    const auto goes_on = [&] {
        bool is_free = !is_held();
        ParallelDescriptor::ReduceBoolAnd(is_free);
        if (is_free && max_step < 0) max_step = std::max(input("steps", 0), amr.levelSteps(0) + 1);
        return amr.okToContinue() && (max_step < 0 || amr.levelSteps(0) < max_step);
    };
    for (int output = 1; goes_on(); output++) {
        while (goes_on() && amr.cumTime() < output / 16.0) {
            amr.coarseTimeStep(output / 16.0);
            if (amr.levelSteps(0) == input("save_at", -1)) power = 0.25, amr.checkPoint();
            const MultiFab& data = amr.getLevel(0).get_new_data(0);
            trace << std::hexfloat << amr.cumTime() << ' ' << data.sum(0) << ' ' << data.sum(1) << ' ' << power << ' ' << ceiling << std::endl;
        }
    }
}

int main(int argc, char** argv) {
    Initialize(argc, argv);
    if (Builder builder; input("plain", 0)) {
        Amr amr(&builder);
        int max_step = -1;
        solve(amr, max_step);
    } else {
        livesteer::SteeredAmr<Mortal> amr(&builder);
        amr.writable("heat");
        amr.steering.parameter("power", power);
        amr.steering.parameter("heat ceiling", ceiling);
        amr.steering.after_write = [](const std::string&) { power /= 2; };
        if (input("rides", 0)) amr.steering.window_frame = amr.Geom(0).ProbDomain();
        solve(amr, amr.max_step);
    }
    Finalize();
}
