"""The budget's shares and prices. Shares are of the budget, which is itself a share of step time."""

# What the ranks earn.
PERIOD_S, ACCOUNTS_SHARE = 0.2, 0.03  # the accounts are settled this often, or less if that would cost over this share
EARNED_SHARE = 0.85  # the rest is left for what no clock shows, such as the solver's caches going cold
UPKEEP_SHARE = 0.75  # of the income, at most, with fresh frames: they must never shut everybody out
COMMANDS_SHARE = 0.5  # of what is left after upkeep and the loan, at most; queries get the remainder
LEAST_FRAMES_SHARE = 0.1  # of the income is for fresh frames, whatever upkeep takes; what they take beyond is a loan
# Of what is left after upkeep, for the loans of queries, commands and frames. They also get what no balance can hold.
LOAN_SHARES = (0.25, 0.1, 0.1)
BORROWERS = 2  # users whose untimed views the queries' loan may be for; after one more slow view, all such wait
SAVED_S, SAVED_STEPS = 1.0, 4  # each balance can hold the income of a second, or of four steps or periods
ARREARS_S = 2.0  # commands may save this much more, if they have lately spent as much
# Four long steps hold few commands, whose costs vary widely. So commands may overdraw their balance.
OVERDRAFT_FROM_S, OVERDRAFT_STEPS, OVERDRAFT_S_MAX = 0.1, 60, 15.0  # see `overdraft_s`
PLANNED_S = 5.0  # scheduled actions that come close together may cost this many seconds' income more than they earn

# What the ranks spend unasked.
BALLOTS_SHARE = 0.1  # if steps are too short for a ballot each, some boundaries are skipped
FRAMES_SHARE = 0.3  # fresh frames are kept if they cost less, and otherwise the ranks answer queries themselves
WANTED_FRAMES_SHARE = 0.2  # for gathers and a simulation's own views, even while queries leave nothing over
SPARE_FRAMES_SHARE = 0.04  # for a frame now and then, so that a hung or dead run can be inspected
# With no subscriber, each short step is kept or answered at only while all work takes less than the first share. From
# the second on, batches for the ranks are as far apart as fresh frames. That leaves room for what no clock shows.
LAVISH_SHARE, FRUGAL_SHARE = 0.5, 0.6
FRESH_S = 0.05  # frames this far apart are fresh, however short the steps

# An agent on its ranks' cores hands the queries over to them once it, frames and upkeep take the first share of the
# income, and queries the second.
HANDOVER_SHARE, BUSY_SHARE = 0.65, 0.2

# What a second of an agent's CPU time costs the step.
SPARE_PRICE = 0.05  # on a core of its own, it still shares caches and memory with the ranks
BULK_SURCHARGE = 0.05  # and a gather uses more of both
SLACK_PRICE = 0.15  # on the ranks' cores, besides all that the step has to wait for once their slack is used up
ONE_CORE_PRICE = 2.0  # on a single one it costs the whole second, and the kernel's work on its traffic as much again

# The least that the busiest core's work is charged, however much slack it has. A rank that is late holds up its
# neighbours, so it is charged in full while the slowest rank may well be one of those.
BUSIEST_SHARE, NEIGHBOURS = 0.3, 16

# How an agent spends. With long steps, savings would pay for most of a gather at once, so bulk data can't use them.
BULK_SHARE, BULK_AHEAD_S = 0.75, 0.5  # of the income, and how many seconds of that it may have in hand
UPLOAD_SHARE = 0.35  # in its place for commands' large arrays, while queries are short of credit

# How a gateway spends.
HEAVY_SHARE = 0.25  # a caller or a user with more of the recent work must leave half of the savings to the others
COSTLY_SHARE = 0.25  # of what the savings can hold: a query that costs more must leave half of them too
SAVING_SHARE = 0.25  # of the income is put by for a costly query while it waits
UNTIMED_S, UNTIMED_GUESSES = 0.025, 50  # a query that has not been timed may take this long, or so many times its guess
RECENT_S = 5.0
BACKLOG, BACKLOG_S = 16, 0.3  # a caller with more queries queued than the first loses those that have waited this long
QUEUED_S = 2.0  # and one with fewer loses all but its last after this long
