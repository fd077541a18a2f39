# Bug 2851: agents moved when all stations, or all gateways, stalled together

State: fixed

A model found it in the simulator, after 73 agents had left their stations within one second on 240 machines.

**Cause.** At the end of such a stall, whichever station spoke first took the agents that were dialling it. After the gateways' stall, an agent still believed its own station's last word, that it had no gateway, while another station already said that it had one.

**Fix.** A station's greeting admits a pause that has just ended. An agent that doubts its own station gives that one 0.1 s more if the other has paused too, or if none had answered before silence ran out. A station that has a gateway again tells its agents at once, and tells strangers only a heartbeat later.

| Six agents' new links in nine stalls | Before | After |
|---|---|---|
| All stations, for 0.6 s | 24 | 0 |
| All stations, for 1.5 s | 13 | 1 |
| All gateways, for 1.5 s | 60 | 0 |

**What failed.** Waiting for the other station's next message changed nothing, since its settings follow the greeting at once. The rule first went by the greeting alone, and the moves came back when stations stopped admitting long freezes.

**What is left.** A station that alone stalls for over half a second can't be told from a frozen one, and is left. That now [costs little](bug-2853-a-move-restarts-the-work.md). Clients still repeat queries when all gateways stall for 1.5 s, which made 1.65 answers for each.

**Test.** `test_no_link_is_dropped_when_all_of_a_kind_stall_together` in `tests/simulator/test_busy_roles.py`. The table is of the same trial, with nine stalls in place of five.

**Cost.** A frozen station is left up to 0.3 s later, if the one that is tried has just paused, admits a lag of over 0.2 s, or is late to answer.
