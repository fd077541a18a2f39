// Questions that are asked again and again. Once they stay the same they become a subscription, and the gateway pushes
// their answers. A run that isn't stepping is asked each time, since only a query can get its last kept step.

import { encodeMessage } from "./wire.js";

const UNREAD_MAX = 3; // after which nobody is looking, as in a hidden tab

/** It answers `query` and `queryAll` as a Link does, and calls `onNews` when the next answer would differ. */
export class Feed {
  intervalMs = 0;
  #link;
  #onNews;
  #asked = "";
  #subscribed = null; // {cancel, intervalMs}
  #replies = [];
  #unread = 0;

  constructor(link, onNews) {
    [this.#link, this.#onNews] = [link, onNews];
  }

  get isPushed() {
    return Boolean(this.#subscribed);
  }

  async query(object, view, args = {}) {
    const ask = async () => [await this.#link.query(object, view, args)];
    return (await this.#answer([{ object, view, args }], ask))[0];
  }

  queryAll(questions) {
    return this.#answer(questions, () => this.#link.queryAll(questions));
  }

  stop() {
    this.#subscribed?.cancel();
    this.#subscribed = null;
  }

  async #answer(questions, ask) {
    const [link, asked] = [this.#link, encodeMessage({ questions })];
    const isRepeat = asked === this.#asked;
    const hasPace = Math.abs(Math.log2(this.intervalMs / this.#subscribed?.intervalMs)) < 0.9;
    [this.#asked, this.#unread] = [asked, 0];
    if (isRepeat && hasPace && link.isCurrent(this.#replies[0])) return [...this.#replies];
    this.stop();
    const replies = (this.#replies = await ask());
    if (isRepeat && link.isCurrent(replies[0])) {
      const { intervalMs } = this;
      const cancel = link.subscribeAll(questions, intervalMs / 1000, replies[0], (update) => this.#take(update));
      this.#subscribed = { cancel, intervalMs };
    }
    return [...replies];
  }

  /** `replies` is null if the subscription has failed. The next query then shows why. */
  #take(replies) {
    if (replies) this.#replies = replies;
    if (!replies || ++this.#unread > UNREAD_MAX) this.stop();
    this.#onNews();
  }
}
