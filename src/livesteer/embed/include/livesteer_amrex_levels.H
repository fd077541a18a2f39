// The part of livesteer_amrex.H for codes that are built on amrex::Amr and AmrLevel. Include that file.
#ifndef LIVESTEER_AMREX_LEVELS_H
#define LIVESTEER_AMREX_LEVELS_H

#include <AMReX_Amr.H>
#include <AMReX_AmrLevel.H>

#include <cctype>
#include <cstdio>
#include <optional>

#include "livesteer_amrex.H"

namespace livesteer {

// An amrex::Amr, or a code's own subclass of it, that shows every state variable, ends its steps and saves itself.
// AMReX writes its files inside coarseTimeStep. They are put off until the step has ended, so they hold its writes.
template <class Base> class SteeredAmr : public Steered<Base> {
public:
    using Steered<Base>::Steered;
    using Steered<Base>::steering;

    // The step at which the solver's loop ends, if it has one. `init` reads the input max_step, unless this is set.
    int max_step = -1;

    // Lets clients write to a state variable. Call it, and `steering.parameter`, before `init`.
    void writable(const std::string& name, const std::string& options = "") { writable_[name] = options; }

    void init(amrex::Real start_time, amrex::Real stop_time) override {
        if (max_step < 0) amrex::ParmParse().query("max_step", max_step);
        is_starting_ = true, end_time_ = stop_time;
        Base::init(start_time, stop_time);
        is_starting_ = false;
        declare_state();
        steering.regrids_ = this->maxLevel() > 0 && this->regridInt(0) >= 0 && !amrex::ParmParse("amr").contains("regrid_file");
        steering.start(this->theRestartFile() == "init" ? "" : this->theRestartFile());
        write_files();
    }

    void coarseTimeStep(amrex::Real stop_time) override {
        stepping_from_ = this->cumTime();
        Base::coarseTimeStep(stop_time);
        stepping_from_.reset();
        steering.is_closed_ ? go_on_unsteered() : end_step(stop_time);
        write_files();
    }

    void checkPoint() override {
        if ((owes_checkpoint_ = must_wait())) return;
        bool is_wanted = true;
        amrex::ParmParse("amr").query("checkpoint_files_output", is_wanted);
        if (!is_wanted) return Base::checkPoint();
        // A folder that has its final name must be good for a restart, so Livesteer's file is written before it.
        const std::string folder = amrex::Concatenate(this->check_file_root, this->levelSteps(0), this->file_name_digits);
        const std::string early = Steering::beside(folder);
        const bool has_file = amrex::ParallelDescriptor::MyProc() == 0;
        if (has_file) std::filesystem::create_directories(std::filesystem::absolute(early).parent_path());
        steering.write(early);
        const int earlier = std::exchange(this->last_checkpoint, -1);
        Base::checkPoint();
        if (this->last_checkpoint < 0) {  // The code's own subclass has written none.
            this->last_checkpoint = earlier;
            if (has_file) std::filesystem::remove(early);
            return;
        }
        if (has_file && std::rename(early.c_str(), (folder + Steering::FILE_NAME).c_str())) refuse("cannot move " + early + " into " + folder);
        if (!has_passed_end_) steering.saved(folder);
    }
    void writePlotFile() override {
        if (!(owes_plot_ = must_wait())) Base::writePlotFile();
    }
    void writeSmallPlotFile() override {
        if (!(owes_small_plot_ = must_wait())) Base::writeSmallPlotFile();
    }

private:
    std::map<std::string, std::string> writable_;  // the options of each
    std::optional<amrex::Real> stepping_from_;     // the time at which the step that is under way began
    amrex::Real end_time_ = -1;                    // as given to `init`
    bool is_starting_ = false, has_passed_end_ = false, owes_checkpoint_ = false, owes_plot_ = false, owes_small_plot_ = false;

    // A step's `stop_time` may be just the next output time. The solver's loop is stopped only if steering has asked for that.
    void end_step(amrex::Real stop_time) {
        const int step = this->levelSteps(0);
        const bool is_at_end = end_time_ >= 0 && stop_time >= 0 && this->cumTime() >= std::max(end_time_, stop_time);
        const bool last = !this->okToContinue() || (max_step >= 0 && step >= max_step) || is_at_end;
        const bool is_stopping = steering.is_stopping_;
        const StepEnd end = steering.end_step(step, this->cumTime(), last);
        owes_checkpoint_ |= end.checkpoint;
        this->bUserStopRequest |= is_stopping || (end.last && !last);
    }

    void go_on_unsteered() {
        if (!std::exchange(has_passed_end_, true) && livesteer_steered())
            amrex::Print(amrex::ErrorStream()) << "livesteer: steering has ended, and the solver goes on without it; "
                                                  "give `init` and `max_step` the true end of the run\n";
    }

    bool must_wait() const { return is_starting_ || (stepping_from_ && *stepping_from_ != this->cumTime()); }

    void write_files() {
        if (owes_checkpoint_) SteeredAmr::checkPoint();
        if (owes_plot_) SteeredAmr::writePlotFile();
        if (owes_small_plot_) SteeredAmr::writeSmallPlotFile();
    }

    void declare_state() {
        const amrex::DescriptorList& states = amrex::AmrLevel::get_desc_lst();
        std::map<std::string, std::pair<int, int>> places;
        for (int state = 0; state < states.size(); state++)
            for (int component = 0; component < states[state].nComp(); component++) {
                const auto data = [this, state](int level) -> amrex::MultiFab& { return this->getLevel(level).get_new_data(state); };
                std::string name = states[state].name(component);
                const auto options = writable_.extract(name);
                std::replace_if(name.begin(), name.end(), [](unsigned char it) { return !std::isalnum(it); }, '_');
                while (!places.emplace(name, std::pair(state, component)).second) name += '_';
                options ? steering.writable_field(name, data, options.mapped(), component) : steering.field(name, data, "", component);
            }
        if (!writable_.empty()) refuse("there is no state variable " + writable_.begin()->first);
        steering.fill_ghosts_ = [this, places](const std::string& name) {
            if (const auto place = places.find(name); place != places.end()) fill_ghosts(place->second.first, place->second.second);
        };
    }

    // The state's own interpolation and boundary conditions fill those that lie outside each level.
    void fill_ghosts(int state, int component) {
        for (int level = 0; level <= this->finestLevel(); level++) {
            amrex::AmrLevel& it = this->getLevel(level);
            amrex::MultiFab& data = it.get_new_data(state);
            if (data.nGrow()) amrex::AmrLevel::FillPatch(it, data, data.nGrow(), it.get_state_data(state).curTime(), state, component, 1, component);
        }
    }
};

using Amr = SteeredAmr<amrex::Amr>;

}  // namespace livesteer
#endif
