/* What a rank's sensor adds up at every step. budget/sensor.py says what it all means, and works out the periods. */
#include "kernels.h"

#include <structmember.h>

typedef struct {
    double ranks_s, agent_s, elsewhere_s;
} Totals;

typedef struct {
    double held_s, cpu_s;
    long faults; /* So often the thread has waited for a page of a file. */
} Clocks;

/* These are in clocks.c. */
double read_s(clockid_t clock);
Clocks read_clocks(void);

typedef struct {
    PyObject ob_base;
    PyObject *clocks;        /* the names of budget/clock.py, which a simulator may replace */
    PyObject *solver;        /* what has `solver_s` */
    PyObject *table, *spent; /* memoryviews of doubles: budget/cores.py's, and this period's time by kind */
    double first, felt, slowness;
    double began_s, began_cpu_s, waited_s, spun_s, aside_until; /* of the call that is being timed */
    Clocks read; /* It and the next three are for `sums_begin`. */
    double read_solver_s, asleep_s, lost_s;
    char shares_python;
    double absent_s, absent_at; /* how long the thread had been without its core in all, and when that was */
    double quick_s, cpu_s, blocked_s;                           /* since the last ballot */
    double cast_at, left_at, busy_from, busy_s, lead_s;         /* of that ballot */
    double usual_calls_s, usual_agent_s, usual_slack_s; /* The last is of this rank's whole node. */
    long core;
    Totals seen;
    double period_s, upkeep_s, mates_s, agent_s, elsewhere_s, slack_s, commanded_s, drift_s; /* in this period */
    double elapsed_s, delay_s, most_s;                                                       /* alike on all ranks */
    double asked_s, voting_s;
    long ballots, steps;
    /* In a calm period: the share of its time that steering may take, and how far it has run ahead of that, as all
     * ranks know it and with this rank's own waits in collectives. */
    double calm_share, ahead_s, own_ahead_s;
} Sums;

/* What a ballot finds the greatest of. Less BUSY, the last two are the most that was taken beyond a remaining wait. */
enum { SINCE, BUSY, TAKEN, UNSTEERED, IN_CALLS, BUSY_AND_AGENT, BUSY_AND_CALLS, TIMES };

extern PyTypeObject sums_type;

int sums_now(Sums *sums, double *now);
int sums_add_quick(Sums *sums, double began);
int sums_cast(Sums *sums, double now, double times[TIMES]);
int sums_leave(Sums *sums);
int sums_count(Sums *sums, const double times[TIMES]);
int sums_begin(Sums *sums);
int sums_end(Sums *sums, long kind, double *spent_s);
bool sums_is_due(const Sums *sums, double due_s);
bool sums_has_waited_long(const Sums *sums);

#define METHOD(name, flags) {#name, (PyCFunction)(void (*)(void))name, flags}
