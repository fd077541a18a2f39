// Asking again and again, one round at a time, so that a slow network or a busy run gets fewer requests.

import { Feed } from "./feed.js";
import { Failure, sleep } from "./link.js";

const PUSHED_REST_MS = 1500; // An update ends it sooner.

/**
 * Call `round` while the page is visible and connected, resting `restMs` between rounds, or as long as it returns.
 * `wake` cuts a rest short, unless the gateway asked for it. `askAnew` ends that too, for a user who has chosen another
 * question than the one that was refused. `round` is given a Feed, through which views are pushed.
 */
export function poll(link, restMs, round, onFailure = () => {}) {
  let stopped = false;
  let wake, change;
  const feed = new Feed(link, () => wake());
  feed.intervalMs = restMs;
  (async () => {
    while (!stopped) {
      const woken = new Promise((resolve) => (wake = resolve));
      const changed = new Promise((resolve) => (change = resolve));
      let rest = restMs;
      try {
        if (link.up && !document.hidden) rest = (await round(feed)) ?? restMs;
      } catch (error) {
        if (error instanceof Failure) onFailure(error);
        else reportError(error);
        await Promise.race([changed, sleep(error.retryMs ?? 1000)]);
      }
      await Promise.all([sleep(40), Promise.race([woken, sleep(feed.isPushed ? PUSHED_REST_MS : rest)])]);
    }
    feed.stop();
  })();
  return { wake: () => wake(), askAnew: () => (change(), wake()), stop: () => (stopped = true) };
}
