// Asking again and again, one round at a time, so that a slow network or a busy run gets fewer requests.

import { Failure, sleep } from "./link.js";

/**
 * Call `round` while the page is visible and connected, resting `restMs` between rounds, or as long as it returns.
 * `wake` cuts a rest short, unless the gateway asked for it.
 */
export function poll(link, restMs, round, onFailure = () => {}) {
  let stopped = false;
  let wake;
  (async () => {
    while (!stopped) {
      const woken = new Promise((resolve) => (wake = resolve));
      let rest = restMs;
      try {
        if (link.up && !document.hidden) rest = (await round()) ?? restMs;
      } catch (error) {
        if (error instanceof Failure) onFailure(error);
        else reportError(error);
        await sleep(error.retryMs ?? 1000);
      }
      await Promise.all([sleep(40), Promise.race([woken, sleep(rest)])]);
    }
  })();
  return { wake: () => wake(), stop: () => (stopped = true) };
}
