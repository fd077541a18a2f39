// Pause, Advance and Proceed, in the header of a run that allows them.

import { byId, say } from "./dom.js";
import { isAtEnd, isWhatIf } from "./run.js";
import { readNumber } from "./typed.js";

const SEARCHED_MAX = 1000; // of the newest commands, for the one that has paused the run

function readSteps() {
  const steps = readNumber("steps", byId("steps").value);
  if (!Number.isSafeInteger(steps) || steps < 1) throw new Error("steps must be a whole number, and at least 1");
  return steps;
}

/** Who or what holds the run at this status, by its newest commands. A branch skips its parent's pauses. */
function holderWords(records, status) {
  const isOfPausing = ({ key, name }) => !key && ["pause", "advance", "proceed"].includes(name);
  const last = records.findLast(
    ({ command, outcome }) => isOfPausing(command) && (outcome?.status ?? "applied") === "applied",
  );
  const isHeld = last && last.command.name !== "proceed";
  const hasEndedSince = isHeld && last.outcome && !isAtEnd(last.outcome) && isAtEnd(status);
  if (isHeld && !hasEndedSince) return `by ${last.command.user}`;
  return isWhatIf() ? "at the branch's end" : "";
}

/** Returns the function that shows a status. */
export function offerPausing(link, steer) {
  const read = {
    pause: () => ({}),
    proceed: () => ({}),
    advance: () => ({ steps: readSteps() }),
  };
  let presses = 0;
  async function send(command) {
    const press = ++presses;
    const tell = (text, tone) => press === presses && say(Object.assign(byId("run-fate"), { title: text }), text, tone);
    try {
      await steer.sendToRun(command, read[command](), tell);
    } catch (error) {
      tell(error.message, "bad");
    }
  }
  for (const command of Object.keys(read)) byId(command).onclick = (event) => event.detail > 1 || send(command);
  byId("steps").onkeydown = ({ key, repeat }) => void (key === "Enter" && !repeat && send("advance"));
  let standing = ""; // the pause whose user is shown
  async function showWho(pause, status) {
    const { records } = await link.ask("History", { before: status.applied + 1, limit: SEARCHED_MAX });
    if (pause === standing) byId("paused-by").textContent = holderWords(records, status);
  }
  return (status) => {
    const { may_pause, state, attempt, step } = status;
    const pause = state === "paused" ? `${attempt}/${step}` : "";
    if (pause !== standing) byId("paused-by").textContent = "";
    if (pause !== standing && pause) showWho(pause, status).catch(() => (standing = ""));
    standing = pause;
    byId("pause").hidden = !may_pause || state !== "running";
    byId("paused").hidden = state !== "paused";
  };
}
