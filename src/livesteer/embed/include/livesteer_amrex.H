// Livesteer for AMReX. Derive from livesteer::AmrCore in place of amrex::AmrCore, or use livesteer::Amr in place of
// amrex::Amr. Both have a member `steering`. Clients see the mesh "amr", and the parameters "inputs".
// Every rank makes the same calls, outside any MFIter loop. docs/how-to/amrex.md shows them in order.
#ifndef LIVESTEER_AMREX_H
#define LIVESTEER_AMREX_H

#include <AMReX_AmrCore.H>
#include <AMReX_AsyncOut.H>
#include <AMReX_MultiFabUtil.H>
#include <AMReX_ParmParse.H>
#include <AMReX_TagBox.H>

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <sstream>
#include <string>
#include <utility>

#ifdef AMREX_USE_MPI
#include "livesteer_mpi.h"
#else
#include "livesteer.h"
#endif

namespace livesteer {

// Ends the program. Unlike amrex::Abort it leaves no backtrace, and mpiexec doesn't lose the message.
inline void refuse(const std::string& why) { livesteer_must(livesteer_fail(why.c_str()), __FILE__, __LINE__); }

// What the solver must do once a step has ended. It is the same on all ranks.
struct [[nodiscard]] StepEnd {
    bool checkpoint;  // A client has asked for one.
    bool last;        // The run is closed, and only checkpoints may follow.
};

// Shows a mesh's MultiFabs and the solver's variables to clients. Name those, call `start`, and then end each step.
class Steering {
public:
    using Levels = std::function<amrex::MultiFab&(int level)>;

    // Runs after each write, once the levels agree and ghosts inside each level are filled. It may communicate.
    // Fill the ghosts at walls and at the edges of levels here, and update whatever depends on the field.
    std::function<void(const std::string& field)> after_write;
    // One `refine` may ask for this many times the cells of level 0, so that a slip doesn't exhaust the memory.
    double refine_limit = 4;
    // The mesh is declared anew whenever the domain moves, which refuses requests that are on their way. A code whose
    // window moves every few steps gives a box of the domain's size here. Clients' positions then move with the window.
    std::optional<amrex::RealBox> window_frame;

    explicit Steering(const amrex::AmrMesh& mesh) : mesh_(mesh) {}
    Steering(const Steering&) = delete;

    // `levels` is a vector of MultiFabs or of pointers to them, or a function of the level. `options` are those of a
    // Field, such as "unit = 'K'". The type, the ghosts and the staggering come from the MultiFab.
    template <class T> void field(const std::string& name, T&& levels, const std::string& options = "", int component = 0) {
        fields_.push_back({this, name, options, by_level(std::forward<T>(levels)), component, false});
    }
    template <class T> void writable_field(const std::string& name, T&& levels, const std::string& options = "", int component = 0) {
        field(name, std::forward<T>(levels), options, component);
        fields_.back().is_writable = true;
    }

    // Clients' values are stored in `variable` at the end of a step. The solver may assign to it too, on all ranks.
    template <class T> void parameter(const std::string& name, T& variable, const std::string& options = "") {
        constexpr const char* type = std::is_same_v<T, double> ? "float" : std::is_same_v<T, float> ? "float32"
                                   : std::is_same_v<T, int> ? "int" : std::is_same_v<T, bool> ? "bool" : "";
        static_assert(*type, "a parameter is a double, a float, an int or a bool");
        parameters_.push_back({name, joined(std::string("type = '") + type + "'", options),
                               [&variable] { return double(variable); }, [&variable](double it) { variable = T(it); }});
    }

    // Call it once the levels exist. `restart` is the checkpoint that they were read from, if any.
    void start(const std::string& restart = "") {
        for (Field& it : fields_) {
            if (!it.at(0).isDefined()) refuse("define " + it.name + " on level 0 before steering starts");
            it.ghosts = it.at(0).nGrowVect(), it.type = it.at(0).ixType();
        }
        std::map<std::string, double> inputs;
        const std::string state = restart.empty() ? "" : load(restart, inputs);
        const char* resume = state.empty() ? nullptr : state.data();
#ifdef AMREX_USE_MPI
        must(livesteer_attach_mpi(amrex::ParallelDescriptor::Communicator(), resume, state.size(), nullptr));
#else
        must(livesteer_attach(nullptr, resume, state.size(), nullptr));
#endif
        // A run that nobody steers goes ahead, whatever its mesh is.
        if (const std::string why = livesteer_steered() ? obstacle() : ""; !why.empty()) refuse("this run cannot be steered: " + why);
        declare_mesh();
        declare_callbacks();
        declare_parameters(inputs);
    }

    // Ends a coarse step, when all levels are at `time`. It takes the place of the reduction of time steps:
    // `stable_dt(level)` is this rank's limit, and `dt[level]` becomes the least of those, for each present level.
    // That function sees clients' writes and parameters. It may run more than once, and must not communicate.
    StepEnd end_step(int64_t step, double time, bool last, const std::function<double(int level)>& stable_dt, amrex::Vector<amrex::Real>& dt) {
        const int count = mesh_.finestLevel() + 1;
        std::vector<double> least(count);
        // The same reduction finds whether all ranks have finished writing a checkpoint in the background.
        const bool is_writing = written_.valid();
        const bool has_written = is_writing && written_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
        if (is_writing) least.push_back(0);
        std::function<void(double*)> propose = [&](double* values) {
            read_parameters();
            for (int level = 0; level < count; level++) values[level] = stable_dt(level);
            if (is_writing) values[count] = has_written;
        };
        catch_up();
        must(livesteer_end_step(step, time, last || is_stopping_, [](void* function, double* values) -> int64_t {
            return (*static_cast<decltype(propose)*>(function))(values), 0;
        }, &propose, least.data(), least.size()));
        if (is_writing && least.back() > 0) list_written();
        if (dt.size() < count) dt.resize(count);
        std::copy_n(least.begin(), count, dt.begin());

        const StepEnd end{livesteer_caused("checkpoint"), livesteer_caused("last")};
        is_stopping_ = livesteer_caused("stop"), is_save_awaited_ = end.checkpoint;
        refinements_.remove_if([](Refinement& it) { return it.has_begun && --it.steps_left <= 0; });
        end.last ? close() : take_requests();
        return end;
    }
    // For a solver that works out its time step later. This adds one reduction to each coarse step.
    StepEnd end_step(int64_t step, double time, bool last) {
        amrex::Vector<amrex::Real> unused;
        return end_step(step, time, last, [](int) { return 0.0; }, unused);
    }

    // The last step does this itself. A loop that is left in any other way calls it, while the fields still exist.
    void close() {
        if (is_closed_) return;
        wait_for_checkpoint();
        take_requests();
        catch_up();
        is_closed_ = true;
        must(livesteer_close());
        read_parameters();
        take_requests();
    }

    // Adds one file to a checkpoint's folder, which must exist. Call it after the step's end.
    void save(const std::string& checkpoint) const { self_.write(checkpoint + FILE_NAME); }

    // Says that the solver has written the checkpoint's folder, so that a branch can start from it.
    // With amrex.async_out it is listed at the first step by which AMReX has finished, unless a client is waiting.
    void saved(const std::string& checkpoint) const {
        if (!livesteer_steered() || !amrex::AsyncOut::UseAsyncOut()) return must(livesteer_saved(checkpoint.c_str()));
        const auto written = std::make_shared<std::promise<void>>();
        self_.written_ = written->get_future(), self_.unlisted_ = checkpoint;
        amrex::AsyncOut::Submit([written] { written->set_value(); });  // AMReX's thread does its jobs in order.
        if (is_closed_ || is_save_awaited_) self_.wait_for_checkpoint();
    }

    // Tags the regions that clients want refined. Each tag stands for `coarsening` cells of the level.
    void tag(int level, amrex::TagBoxArray& tags, const amrex::IntVect& coarsening) {
        for (Refinement& it : refinements_) {
            if (level < it.level) tags.setVal(amrex::BoxArray(amrex::coarsen(cells_of(it, level), coarsening)), amrex::TagBox::SET);
            it.has_begun |= level == 0;
        }
    }

private:
    template <class Base> friend class SteeredAmr;

    static constexpr int DIM = AMREX_SPACEDIM;
    static constexpr bool IS_DOUBLE = std::is_same_v<amrex::Real, double>;
    static constexpr const char *MESH = "amr", *INPUTS = "inputs", *FILE_NAME = "/Livesteer", *FILE_MARK = "livesteer amrex 1";

    struct Field {
        Steering* owner;
        std::string name, options;
        Levels at;
        int component;
        bool is_writable;
        amrex::IntVect ghosts{};  // These two are as declared, and must hold on every level.
        amrex::IndexType type{};
    };
    struct Parameter {
        std::string name, options;
        std::function<double()> get;
        std::function<void(double)> set;
        double input = 0, shown = 0;  // The variable's value when the program started, and when it was last read or shown.
    };
    struct Refinement {
        double bounds[2 * DIM];
        int level, steps_left;
        bool has_begun;  // Its steps count from the first regrid of level 0, so that it can't end before one.
    };

    Steering& self_ = *this;  // Solvers save from their own const functions.
    const amrex::AmrMesh& mesh_;
    std::deque<Field> fields_;  // Reactions point at these.
    std::vector<Parameter> parameters_;
    std::list<Refinement> refinements_;
    std::vector<std::pair<amrex::BoxArray, amrex::DistributionMapping>> layout_;  // as last given to Livesteer
    std::array<double, 2 * DIM> domain_{};  // These two are as last declared.
    amrex::Box cells_;
    std::function<void(const std::string& field)> fill_ghosts_;  // An Amr code's, for those that lie outside each level.
    std::future<void> written_;  // It is valid while the checkpoint `unlisted_` is being written in the background.
    std::string unlisted_;
    bool is_region_in_frame_ = true;  // Of the `refine` that was last checked. Release 0.3.0 took its region for true places.
    bool regrids_ = true, has_moved_ = false, is_stopping_ = false, is_closed_ = false, is_save_awaited_ = false;

    // This has an effect only if the solver has defined LIVESTEER_CHECK_ERRORS.
    static void must(int code) { livesteer_must(code, __FILE__, __LINE__); }

    // Commands that release 0.3.0 or an earlier one logged are repeated as they ran.
    static bool is_logged_since_0_4() {
        int format = 0;
        must(livesteer_log_format(&format));
        return format >= 7;
    }

    static bool is_same(double one, double other) { return !std::memcmp(&one, &other, sizeof one) || (std::isnan(one) && std::isnan(other)); }

    // Tells Livesteer what the solver has changed since it last had control.
    void catch_up() {
        show_parameters();
        if (is_closed_ || (domain_ == present_domain() && cells_ == mesh_.Geom(0).Domain())) return;
        must(livesteer_delete(MESH));  // An object's domain is fixed, so a mesh that has moved is a new object.
        declare_mesh();
        if (!std::exchange(has_moved_, true) && livesteer_steered())
            amrex::Print(amrex::ErrorStream()) << "livesteer: the domain has moved, so amr is a new object at each move; "
                                                  "if it moves often, set steering.window_frame\n";
    }

    template <class T> static Levels by_level(T&& levels) {
        if constexpr (std::is_invocable_v<T, int>) return std::forward<T>(levels);
        else {
            static_assert(std::is_lvalue_reference_v<T>, "the vector of levels must outlast the call");
            if constexpr (std::is_convertible_v<decltype(levels[0]), amrex::MultiFab&>)
                return [&levels](int level) -> amrex::MultiFab& { return levels[level]; };
            else return [&levels](int level) -> amrex::MultiFab& { return *levels[level]; };
        }
    }

    static std::string joined(const std::string& one, const std::string& other) {
        return one + (one.empty() || other.empty() ? "" : ", ") + other;
    }

    static std::string by_axis(const amrex::IntVect& numbers) {
        std::string text;
        for (int axis = 0; axis < DIM; axis++) text = joined(text, std::to_string(numbers[axis]));
        return "[" + text + "]";
    }

    static std::string association(amrex::IndexType type) {
        const amrex::IntVect nodal = type.toIntVect();
        if (nodal.sum() == 0) return "element";
        if (nodal.sum() == DIM) return "vertex";
        return nodal.sum() == 1 ? std::string("face_") + "xyz"[nodal.maxDir(false)] : std::string("edge_") + "xyz"[(nodal * -1).maxDir(false)];
    }

    // ---- The mesh ----

    std::array<double, 2 * DIM> present_domain() const {
        std::array<double, 2 * DIM> domain;
        const amrex::RealBox box = window_frame.value_or(mesh_.Geom(0).ProbDomain());
        for (int axis = 0; axis < DIM; axis++) domain[axis] = box.lo(axis), domain[DIM + axis] = box.hi(axis);
        return domain;
    }

    void declare_mesh() {
        domain_ = present_domain(), cells_ = mesh_.Geom(0).Domain();
        const amrex::IntVect cells = cells_.length();
        std::string ratios, tables;
        for (int level = 0; level < mesh_.maxLevel(); level++) ratios = joined(ratios, by_axis(mesh_.refRatio(level)));
        for (Field& it : fields_) {
            const std::string table = "association = '" + association(it.type) + "', ghosts = " + by_axis(it.ghosts) +
                                      (IS_DOUBLE ? "" : ", dtype = 'float32'") +
                                      (it.is_writable ? ", effects = ['wrote_" + it.name + "']" : ", writable = false");
            tables = joined(tables, "'" + it.name + "' = {" + joined(table, it.options) + "}");
        }
        const std::string options = joined("nested = true", ratios.empty() ? "" : "ratio = [" + ratios + "]");
        must(livesteer_mesh(MESH, DIM, domain_.data(), cells.begin(), mesh_.maxLevel() + 1, nullptr, 0, tables.c_str(), options.c_str()));
        layout_.clear();
        lay_out();
        must(livesteer_binder(MESH, [](void* self) { return static_cast<Steering*>(self)->bind(); }, this));
        declare_commands();
    }

    void declare_callbacks() {
        must(livesteer_on_access([](void* self) -> int64_t { return static_cast<Steering*>(self)->lay_out(), 0; }, this));
        for (Field& it : fields_)
            if (it.is_writable) {
                must(livesteer_react(("wrote_" + it.name).c_str(), [](void* field) -> int64_t {
                    return static_cast<Field*>(field)->owner->settle(*static_cast<Field*>(field)), 0;
                }, &it));
                must(livesteer_reaction_cost(("wrote_" + it.name).c_str(), 0.01)); // Its first call is timed.
            }
    }

    // Why replies or writes would be wrong, or nothing.
    std::string obstacle() const {
#ifdef AMREX_USE_GPU
        return "AMReX was built for GPUs, and the adaptor reads only the host's memory";
#endif
        if (!mesh_.Geom(0).IsCartesian()) return "sums and means would be wrong in cylindrical (RZ) or spherical coordinates";
        for (const Field& it : fields_) {
            if (!it.at(0).isAllRegular()) return it.name + " has embedded boundaries, and sums would count its cut cells whole";
            if (const std::string why = misfit(it); !why.empty()) return why;
            for (int axis = 0; axis < DIM; axis++)
                if (it.is_writable && it.type.nodeCentered(axis) && mesh_.Geom(0).isPeriodic(axis))
                    return it.name + " must be read-only, since a write could reach just one copy of a periodic face";
        }
        return "";
    }

    std::string misfit(const Field& field) const {
        for (int level = 0; level <= mesh_.finestLevel(); level++) {
            const amrex::MultiFab& data = field.at(level);
            const char* why = !data.isDefined() || !data.boxArray().CellEqual(mesh_.boxArray(level)) ||
                              data.DistributionMap() != mesh_.DistributionMap(level) ? " is not on the mesh's boxes and ranks"
                            : data.nGrowVect() != field.ghosts || data.ixType() != field.type ? " has other ghosts or staggering"
                            : field.component < 0 || field.component >= data.nComp() ? " has no such component" : nullptr;
            if (why) return field.name + why + " at level " + std::to_string(level);
        }
        return "";
    }

    // A regrid or a rebalancing makes new BoxArrays or mappings, so comparing references finds any since the last call.
    void lay_out() {
        decltype(layout_) now;
        for (int level = 0; level <= mesh_.finestLevel(); level++) now.emplace_back(mesh_.boxArray(level), mesh_.DistributionMap(level));
        if (std::equal(now.begin(), now.end(), layout_.begin(), layout_.end(), [](auto& one, auto& other) {
            return amrex::BoxArray::SameRefs(one.first, other.first) && amrex::DistributionMapping::SameRefs(one.second, other.second);
        })) return;
        std::vector<int> levels, lo, hi;
        for (int level = 0; level <= mesh_.finestLevel(); level++) {
            const auto& [boxes, ranks] = now[level];
            for (int index = 0; index < boxes.size(); index++) {
                if (ranks[index] != amrex::ParallelDescriptor::MyProc()) continue;
                const amrex::Box box = boxes[index] - mesh_.Geom(level).Domain().smallEnd();
                levels.push_back(level);
                for (int axis = 0; axis < DIM; axis++) lo.push_back(box.smallEnd(axis)), hi.push_back(box.bigEnd(axis) + 1);
            }
        }
        must(livesteer_set_layout(MESH, levels.size(), DIM, levels.data(), lo.data(), hi.data()));
        layout_ = std::move(now);
    }

    int64_t bind() const {
        for (const Field& it : fields_) {
            if (!livesteer_wanted(MESH, it.name.c_str())) continue;
            if (const std::string why = misfit(it); !why.empty()) return livesteer_fail(why.c_str());
            std::vector<void*> patches;
            for (int level = 0; level <= mesh_.finestLevel(); level++) {
                amrex::MultiFab& data = it.at(level);
                for (int box = 0; box < data.local_size(); box++) patches.push_back(data.atLocalIdx(box).dataPtr(it.component));
            }
            must(livesteer_bind_patches(MESH, it.name.c_str(), IS_DOUBLE ? LIVESTEER_FLOAT64 : LIVESTEER_FLOAT32, patches.data()));
        }
        return 0;
    }

    // A write picks values by their places on each level, so a covered one is no longer the mean of those over it.
    void settle(const Field& field) {
        const auto component = [&](int level) { return amrex::MultiFab(field.at(level), amrex::make_alias, field.component, 1); };
        for (int level = mesh_.finestLevel(); level >= 0; level--) {
            amrex::MultiFab coarse = component(level);
            if (level < mesh_.finestLevel()) {
                const amrex::MultiFab fine = component(level + 1);
                const amrex::IntVect ratio = mesh_.refRatio(level);
                const int nodal = field.type.toIntVect().sum();
                if (nodal == 0) amrex::average_down(fine, coarse, 0, 1, ratio);
                else if (nodal == DIM) amrex::average_down_nodal(fine, coarse, ratio);
                else if (nodal == 1) amrex::average_down_faces(fine, coarse, ratio);
                else amrex::average_down_edges(fine, coarse, ratio);
            }
            coarse.FillBoundary(mesh_.Geom(level).periodicity());
        }
        if (fill_ghosts_) fill_ghosts_(field.name);
        if (!after_write) return;
        const bool shares_parameters = is_logged_since_0_4();
        if (shares_parameters) read_parameters();
        after_write(field.name);
        if (shares_parameters) show_parameters();
    }

    // ---- Parameters ----

    // A restart has the checkpoint's values. But an input that was edited since then is meant to take effect.
    void declare_parameters(const std::map<std::string, double>& earlier_inputs) {
        if (parameters_.empty()) return;
        std::string tables;
        std::vector<double> inputs;
        for (Parameter& it : parameters_) {
            tables = joined(tables, "'" + it.name + "' = {" + it.options + "}");
            inputs.push_back(it.input = it.get());
        }
        must(livesteer_parameters(INPUTS, tables.c_str(), inputs.size(), inputs.data(), nullptr));
        for (const Parameter& it : parameters_)
            if (auto earlier = earlier_inputs.find(it.name); earlier != earlier_inputs.end() && !is_same(earlier->second, it.input))
                must(livesteer_set(INPUTS, it.name.c_str(), it.input));
        read_parameters();
    }

    // Passes on what the solver has assigned.
    void show_parameters() {
        for (Parameter& it : parameters_)
            if (!is_same(it.get(), it.shown)) must(livesteer_set(INPUTS, it.name.c_str(), it.shown = it.get()));
    }

    void read_parameters() {
        for (Parameter& it : parameters_) {
            must(livesteer_get(INPUTS, it.name.c_str(), &it.shown));
            it.set(it.shown);
            it.shown = it.get();
        }
    }

    // ---- Commands ----

    void declare_commands() {
        must(livesteer_request(MESH, "checkpoint", nullptr, "effects = ['checkpoint'], doc = 'Write a checkpoint.'", nullptr, nullptr));
        must(livesteer_request(MESH, "stop", nullptr, "effects = ['stop'], doc = 'Take one more step, and end.'", nullptr, nullptr));
        if (mesh_.maxLevel() == 0) return;
        const std::string finest = std::to_string(mesh_.maxLevel());
        const std::string params = "region = {type = 'region'}, steps = {type = 'int', default = 100, low = 1}, "
                                   "level = {type = 'int', low = 1, high = " + finest + ", default = " + finest + "}";
        must(livesteer_request(MESH, "refine", params.c_str(), "doc = 'Refine the box round a region, from the next regrid.'",
                               [](void* self) { return static_cast<Steering*>(self)->check_refinement(); }, this));
    }

    // The call that is being checked or taken, cut to the domain. A flat region spans the other axes.
    Refinement requested() const {
        Refinement it{};
        double given[6];
        size_t count;
        must(livesteer_get_array(LIVESTEER_ARGUMENTS, "region", given, 6, &count));
        must(livesteer_get_int32(LIVESTEER_ARGUMENTS, "level", &it.level));
        must(livesteer_get_int32(LIVESTEER_ARGUMENTS, "steps", &it.steps_left));
        for (int axis = 0, axes = int(count) / 2; axis < DIM; axis++) {
            const double low = mesh_.Geom(0).ProbLo(axis), high = mesh_.Geom(0).ProbHi(axis);
            const double shift = is_region_in_frame_ ? low - domain_[axis] : 0;  // It is 0 unless there is a `window_frame`.
            it.bounds[axis] = axis < axes ? std::clamp(given[axis] + shift, low, high) : low;
            it.bounds[DIM + axis] = axis < axes ? std::clamp(given[axes + axis] + shift, low, high) : high;
        }
        return it;
    }

    amrex::Box cells_of(const Refinement& it, int level) const {
        const amrex::Geometry& geometry = mesh_.Geom(level);
        amrex::IntVect lo, hi;
        for (int axis = 0; axis < DIM; axis++) {
            const auto in_cells = [&](double place) { return (place - geometry.ProbLo(axis)) * geometry.InvCellSize(axis); };
            lo[axis] = int(std::floor(in_cells(it.bounds[axis])));
            hi[axis] = int(std::ceil(in_cells(it.bounds[DIM + axis]))) - 1;
        }
        return (amrex::Box(lo, hi) + geometry.Domain().smallEnd()) & geometry.Domain();
    }

    int64_t check_refinement() {
        is_region_in_frame_ = is_logged_since_0_4();
        if (!regrids_ && is_logged_since_0_4())
            return livesteer_fail("this run's grids don't follow tags; that needs a positive amr.regrid_int, and no amr.regrid_file");
        const Refinement it = requested();
        const double cells = cells_of(it, it.level).d_numPts(), most = refine_limit * mesh_.Geom(0).Domain().d_numPts();
        if (cells <= most) return cells > 0 && amrex::ParallelDescriptor::MyProc() == 0;
        std::ostringstream why;
        why << "that is " << cells << " cells, and the limit is " << most << "; give a smaller region or a lower level";
        return livesteer_fail(why.str().c_str());
    }

    void take_requests() {
        for (const char* name : {"checkpoint", "stop"})
            while (livesteer_next_request(MESH, name)) continue;  // Their effects say all.
        while (mesh_.maxLevel() > 0 && livesteer_next_request(MESH, "refine")) refinements_.push_back(requested());
    }

    // ---- Checkpoints ----

    // Where the file of a checkpoint waits while AMReX writes the folder under another name.
    static std::string beside(const std::string& checkpoint) {
        const std::filesystem::path folder = (std::filesystem::path(checkpoint) / "").parent_path();
        return folder.parent_path() / ("." + folder.filename().string() + ".Livesteer");
    }

    void list_written() {
        written_ = {};
        must(livesteer_saved(unlisted_.c_str()));
    }

    void wait_for_checkpoint() {
        if (!written_.valid()) return;
        written_.wait();
        amrex::ParallelDescriptor::Barrier();
        list_written();
    }

    void write(const std::string& path) {
        wait_for_checkpoint();  // Livesteer can list only the last one that was taken.
        catch_up();
        const void* state;
        size_t bytes;
        must(livesteer_checkpoint_together(&state, &bytes));
        if (amrex::ParallelDescriptor::MyProc() != 0) return;
        std::ofstream file(path, std::ios::binary);
        file.precision(17);
        file << FILE_MARK << '\n' << parameters_.size() << ' ' << refinements_.size() << ' ' << bytes << '\n';
        for (const Parameter& it : parameters_) file << it.name << ' ' << it.input << '\n';
        for (const Refinement& it : refinements_) {
            for (double corner : it.bounds) file << corner << ' ';
            file << it.level << ' ' << it.steps_left << ' ' << it.has_begun << '\n';
        }
        file.write(static_cast<const char*>(state), bytes).flush();
        if (!file) refuse("cannot write " + path);
    }

    // Reads what `write` wrote, and returns Livesteer's own state. A checkpoint from before the adaptor has no such file.
    std::string load(const std::string& checkpoint, std::map<std::string, double>& inputs) {
        amrex::Vector<char> whole;
        std::string path = checkpoint + FILE_NAME;
        amrex::ParallelDescriptor::ReadAndBcastFile(path, whole, false);
        if (whole.empty()) amrex::ParallelDescriptor::ReadAndBcastFile(path = beside(checkpoint), whole, false);
        if (whole.empty()) return "";
        std::istringstream file(std::string(whole.begin(), whole.end() - 1));  // AMReX appends a zero.
        std::string mark, line;
        size_t parameters = 0, refinements = 0, bytes = 0;
        (std::getline(file, mark) >> parameters >> refinements >> bytes).ignore();
        while (parameters-- && std::getline(file, line)) {
            const size_t space = line.rfind(' ');  // A name may have spaces too.
            inputs[line.substr(0, space)] = std::strtod(line.c_str() + space + 1, nullptr);
        }
        while (refinements-- && file) {
            Refinement& it = refinements_.emplace_back();
            for (double& corner : it.bounds) file >> corner;
            (file >> it.level >> it.steps_left >> it.has_begun).ignore();
        }
        const std::string state(std::istreambuf_iterator<char>{file}, {});
        if (!file || mark != FILE_MARK || state.size() != bytes) refuse("" + path + " is damaged, or from a later release");
        return state;
    }
};

// A mesh that clients can refine. A subclass that overrides ManualTagsPlacement must call this one.
template <class Mesh> class Steered : public Mesh {
public:
    using Mesh::Mesh;
    Steering steering{*this};

    void ManualTagsPlacement(int level, amrex::TagBoxArray& tags, const amrex::Vector<amrex::IntVect>& coarsening) override {
        steering.tag(level, tags, coarsening[level]);
        Mesh::ManualTagsPlacement(level, tags, coarsening);
    }
};

class AmrCore : public Steered<amrex::AmrCore> {
public:
    using Steered::Steered;
};

}  // namespace livesteer

#if __has_include(<AMReX_Amr.H>)  // AMReX can be built without it.
#include "livesteer_amrex_levels.H"
#endif
#endif
