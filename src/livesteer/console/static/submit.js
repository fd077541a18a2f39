// Sending a command exactly once: the same client name and number are repeated until the log has answered.

import { Failure, sleep } from "./link.js";

const PASSING = ["unavailable", "overloaded"];

/** Resolves to the command's index in the log. `onDelay` hears why it is not there yet. */
export async function submit(link, spec, command, args, onDelay) {
  const client = [...crypto.getRandomValues(new Uint32Array(3))].map((word) => word.toString(16)).join("-");
  const born = await link.position();
  const request = { client, born, seq: 1, object: spec.name, incarnation: spec.incarnation, command, args };
  for (let inDoubt = false; ;) {
    try {
      return (await link.ask("Submit", request)).index;
    } catch (error) {
      if (!(error instanceof Failure) || error.final) throw error;
      if (!PASSING.includes(error.code)) {
        if (inDoubt) error.message += ". An earlier copy may have been logged: see the history";
        throw error;
      }
      inDoubt ||= error.code === "unavailable";
      onDelay(error);
      await sleep(error.retryMs);
    }
  }
}

/** Waits for as long as it takes. Afterwards, the link's queries show the effect. */
export async function outcomeOf(link, index) {
  for (;;) {
    try {
      const { attempt, outcome } = await link.ask("Await", { index, timeout_s: 10 });
      if (outcome.status === "applied") link.note(attempt, outcome.step, index);
      return outcome;
    } catch (error) {
      if (!PASSING.includes(error.code)) throw error;
      await sleep(error.retryMs);
    }
  }
}
