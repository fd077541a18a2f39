# Bug 941: more load got fewer answers

State: fixed

A model found it, testing release cdf9a99a at four ranks a core. At steps of about 150 ms, 200 queries a second got 200 answers, 400 got 128 to 236, and 800 got 78. Those were single runs.

We traced each of the budget's periods, first in the simulator (`python -m experiments.periods.offered`) and then on two nodes of eight ranks and two cores.
There the queries' share at every second step was about 1.4 points of fixed cost, and 0.57 for each 100 a second. So a cut of a quarter in their aim costs nearly half of the answers.

| Cause | Fix |
|---|---|
| A flood's time was counted 1.15 times, for as long as it lasted | It pays that only until it has paid back the savings that it spent |
| Its first period was excused as a hiccup, so it ran unchecked for two more. It then paid about 140 ms back with half of its aim | A leap that 2.5 times as many queries explain is no hiccup |
| Every fourth step was tried only if queries took over 3 points, which is about all that they ever had. So they were refused at every second | It is tried whenever refusals are near, or many are being made |
| A load's first period is partly empty, and made boundaries look cheap for eight more. Commit 738bf750 brought that in | That period is left out |
| At short steps, four of them are too short a time to save anything | More share a boundary, up to 0.2 s |

**Each change by itself,** in the simulator: answers a second at 1,200 offered, over 30 s without the first two. "Whole" is the most that was nearly all served, of the loads tried.

| Host | Whole, before | Before | No lasting margin | And every fourth step |
|---|---|---|---|---|
| Cost by the query | 194 | 165 | 184 | 193 |
| Much fixed cost | 197 | 142 | 163 | 219 |
| Dear wakes | 199 | 216 | 245 | 398 |
| Noisy | 196 | 173 | 199 | 285 |

Counted from the onset, 300, 400 and 1,200 a second then got 256, 246 and 255 on the first host, and 222, 227 and 221 in the next 30 s.
Meeting a flood in its first period halved its debt, from 260 ms to 130. Leaving out the first period took the case that 738bf750 had spoiled from 83.8% served to 98.2. At 3 ms steps with dear boundaries, 27% served became 100.

**On real processes,** in alternate runs on a quiet machine:

| Case | Before | After |
|---|---|---|
| Four ranks a core, 400 a second: served, % (cdf9a99a; 7b8bb8c3) | 69.6; 96.3; 95.3 | 100; 95.9; 100 |
| Lockstep at 25 ms, 400 a second: served, % (8f56213c; e3fe6822) | 100; 100; 79.3 | 100; 100; 100 |
| Its added time, %, each about ± 0.9 | 4.8; 3.4; 4.0 | 3.5; 3.4; 3.2 |
| The same at 3,000 a second: answers a second | 330; 504; 491 | 690; 601; 728 |
| Its added time, %, each about ± 1 | 3.0; 3.3; 3.4 | 4.3; 3.9; 4.1 |

**What failed.** With no margin at all, a flood's first 20 s added 5.1%. Taking the savings back at once cured that, but a load that was only briefly refused then lost a tenth of its queries.
Letting the price fall while any debt stays refused some of a load with spikes, so only a flood does that.

**Cost.** A flood adds about 0.9 points more than it did, and its intervals now reach past 5%. A load that used to be refused now waits up to four steps.
A load near the budget still spends its savings and its grace, so its first 30 s added 5.0 to 5.3% in the simulator, as before, and 4.6 to 4.8 afterwards.

**What is left.** A flood's first two seconds get far more than their share, and the next fifteen pay that back. A short run that leaves the onset out therefore reads low: 310 answers a second, on a busy host that could serve 400 whole. It had read 157.

**Tests.** `tests/simulator/test_held_back.py`, and the first period's in `tests/budget/test_controller.py`.
