"""A command keeps the rules of the format that it was logged in, faults included, so an old log replays as it ran.

Each rule is true of today's format. Where it is false, the code that tests it shows what earlier releases did.
"""

from __future__ import annotations

from functools import cache

from livesteer.model.entries import FORMAT


class Rules:
    def __init__(self, number: int) -> None:
        self.format = number
        # A command that touches nothing has missed. A region chooses a point's ghosts by where their owner is.
        self.may_miss = self.ghosts_follow_owners = number >= 2
        # Built-in commands are checked on all ranks before any writes, and a failure ends a group.
        self.vets_first = number >= 3
        # Ghosts are found by their ids, a sample forgives rounding, and an action is repeated at its very step.
        self.ghosts_go_by_id = self.forgives_rounding = self.fixes_action_steps = number >= 3
        # A write is staged before the vote, and may end as partial. An object's deletions are counted rightly.
        self.stages_writes = self.counts_deletions = number >= 4
        # No write is dropped or doubled: hidden and straddled cells fall short, and shared values are summed once.
        self.accounts_for_cells = number >= 5
        # A failed handler's writes are put back, and its edits of a field that has a setter share one copy.
        self.puts_back = self.shares_drafts = number >= 5
        # Series share one call of a reaction, and each lasts until its last value has stood for a step.
        self.series_share_reactions = self.series_hold_last_value = number >= 5
        # A region that is thinner than a cell is written exactly, and so is an edit through a setter.
        self.reaches_thin_regions = self.compares_drafts = number >= 6
        # Ranks that don't meet read a series by their own clocks, and a shared reaction sees the newest one's index.
        self.series_by_own_clocks = self.series_name_reactions = number >= 6
        # An action has no price only if the cost of one of its handlers is unknown.
        self.prices_actions = number >= 6
        # A command sees the layouts, the fields and the requests as the commands before it have left them.
        self.sees_earlier_changes = number >= 7
        # A failed command's outcome leaves out what the solver's hooks and its proposal have edited.
        self.omits_hooks_edits = number >= 7
        # A setter gets the old values after a failure even if it seems to have taken none, and a failed series ends.
        self.resends_old_values = self.ends_failed_series = number >= 7
        # A BMI model is sent only the cells that have changed, and its refusal of a series' value fails no command.
        self.sends_changed_cells = self.lists_refused_series = number >= 7
        # A reaction's edit of a buffer that the getter then fills again fails its command.
        self.finds_refills = number >= 7
        # A BMI grid that has moved takes no write.
        self.refuses_moved_grids = number >= 7
        # The ranks' tallies of what a write has lost are added up, and a group's gathers are tested before it runs.
        self.measures_losses = self.vets_gathers = number >= 7
        # An array's extremes replace a cell that several polygons cover between them.
        self.unites_polygons = number >= 7
        # A branch's addition is for the object that has its name at its step, whichever the parent had when asked.
        self.additions_go_by_name = number >= 7


rules_of = cache(Rules)
CURRENT = rules_of(FORMAT)
