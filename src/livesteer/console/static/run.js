// Which run the page is of. A branch has its parent's objects and monitors, so only this tells the two apart.

import { byId, say } from "./dom.js";
import { count, quantity, sentences } from "./format.js";

let shown = null; // the session

/** A branch that has taken its parent's place is the real run. */
export const isWhatIf = () => Boolean(shown?.branch && !shown.branch.takes_over);

/** For the header, the tab's title and every saved file. */
export const runWords = () => (isWhatIf() ? `branch ${shown.run_id} of ${shown.parent_run_id}` : `run ${shown.run_id}`);

/** `session` is null once the user is signed out. */
export function showRun(session, timeUnit = "") {
  shown = session;
  document.title = session ? `${runWords()} · Livesteer` : "Livesteer";
  byId("run").textContent = session ? `${isWhatIf() ? "branch" : "run"} ${session.run_id}` : "";
  document.body.classList.toggle("what-if", isWhatIf());
  say(byId("branch"), isWhatIf() ? branchWords(session, timeUnit) : "");
}

/** Whether the moment, which is {step, time}, is at or beyond the end of a branch that has one. */
export function isAtEnd({ step, time }) {
  const { until_step = null, until_time = null } = shown?.branch ?? {};
  return until_time === null ? until_step !== null && step >= until_step : time >= until_time;
}

function branchWords({ parent_run_id, branch: { skipped, added, until_step, until_time } }, timeUnit) {
  const listed = ({ first, total }) =>
    total > first.length ? count(total, "command") : first.map((index) => `#${index}`).join(", ") || "nothing";
  const end =
    until_time === null ? until_step !== null && `step ${until_step}` : `time ${quantity(until_time, timeUnit, 9)}`;
  return sentences(
    `This is a what-if, and commands sent here don't reach its parent, run ${parent_run_id}`,
    `It skips ${listed(skipped)}, adds ${listed(added)}, and ${end ? `ends at ${end}` : "has no end"}`,
  );
}
