// Pause, Advance and Proceed, in the header of a run that allows them.

import { byId, say } from "./dom.js";
import { readNumber } from "./typed.js";

function readSteps() {
  const steps = readNumber("steps", byId("steps").value);
  if (!Number.isSafeInteger(steps) || steps < 1) throw new Error("steps must be a whole number, and at least 1");
  return steps;
}

/** Returns the function that shows a status. */
export function offerPausing(steer) {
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
  return ({ may_pause, state }) => {
    byId("pause").hidden = !may_pause || state !== "running";
    byId("paused").hidden = state !== "paused";
  };
}
