// Pause, Advance and Proceed, in the header of a run that allows them.

import { byId, say } from "./dom.js";
import { readNumber } from "./typed.js";

const SEARCHED_MAX = 1000; // of the newest commands, for the one that has paused the run

function readSteps() {
  const steps = readNumber("steps", byId("steps").value);
  if (!Number.isSafeInteger(steps) || steps < 1) throw new Error("steps must be a whole number, and at least 1");
  return steps;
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
  async function showWho(pause, applied) {
    const { records } = await link.ask("History", { before: applied + 1, limit: SEARCHED_MAX });
    const last = records.findLast(({ command }) => !command.key && ["pause", "advance"].includes(command.name));
    if (pause === standing) byId("paused-by").textContent = last ? `by ${last.command.user}` : "";
  }
  return ({ may_pause, state, attempt, step, applied }) => {
    const pause = state === "paused" ? `${attempt}/${step}` : "";
    if (pause !== standing) byId("paused-by").textContent = "";
    if (pause !== standing && pause) showWho(pause, applied).catch(() => (standing = ""));
    standing = pause;
    byId("pause").hidden = !may_pause || state !== "running";
    byId("paused").hidden = state !== "paused";
  };
}
