// Pause, Advance and Proceed, in the header of a run that allows them.

import { byId } from "./dom.js";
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
  for (const [command, args] of Object.entries(read))
    byId(command).onclick = (event) => event.detail > 1 || steer.sendToRun(command, args);
  return ({ may_pause, state }) => {
    byId("pause").hidden = !may_pause || state !== "running";
    byId("paused").hidden = state !== "paused";
  };
}
