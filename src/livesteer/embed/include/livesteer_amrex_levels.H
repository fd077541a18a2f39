// The part of livesteer_amrex.H for codes that are built on amrex::Amr and AmrLevel. Include that file.
#ifndef LIVESTEER_AMREX_LEVELS_H
#define LIVESTEER_AMREX_LEVELS_H

#include <AMReX_Amr.H>
#include <AMReX_AmrLevel.H>

#include <cctype>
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
        is_starting_ = true;
        Base::init(start_time, stop_time);
        is_starting_ = false;
        declare_state();
        steering.start(this->theRestartFile() == "init" ? "" : this->theRestartFile());
        write_files();
    }

    void coarseTimeStep(amrex::Real stop_time) override {
        stepping_from_ = this->cumTime();
        Base::coarseTimeStep(stop_time);
        stepping_from_.reset();
        const int step = this->levelSteps(0);
        const bool last = !this->okToContinue() || (max_step >= 0 && step >= max_step) || (stop_time >= 0 && this->cumTime() >= stop_time);
        const StepEnd end = steering.end_step(step, this->cumTime(), last);
        owes_checkpoint_ |= end.checkpoint;
        this->bUserStopRequest |= end.last;
        write_files();
    }

    void checkPoint() override {
        if ((owes_checkpoint_ = must_wait())) return;
        const int earlier = std::exchange(this->last_checkpoint, -1);
        Base::checkPoint();
        const std::string folder = amrex::Concatenate(this->check_file_root, this->levelSteps(0), this->file_name_digits);
        if (this->last_checkpoint < 0) this->last_checkpoint = earlier;  // The inputs have turned checkpoints off.
        else steering.save(folder), steering.saved(folder);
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
    bool is_starting_ = false, owes_checkpoint_ = false, owes_plot_ = false, owes_small_plot_ = false;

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
        steering.after_write = [this, places, solvers = steering.after_write](const std::string& name) {
            if (const auto place = places.find(name); place != places.end()) fill_ghosts(place->second.first, place->second.second);
            if (solvers) solvers(name);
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
