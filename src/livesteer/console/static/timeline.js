// The slider under the map. It goes through the recorded maps of the chosen field, and its right end is now.

import { byId, offer, say } from "./dom.js";
import { clip, quantity, sentences } from "./format.js";
import { goesBy, isRecordedMap } from "./orders.js";
import { poll } from "./poll.js";
import { Series } from "./series.js";

const FRAMES_MAX = 300; // in a playing of the whole past

export class Timeline {
  record = null; // a monitor
  step = null; // or null for now
  isPlaying = false;
  #records = [];
  #series = null;
  #timeUnit = "";
  #failure = "";

  constructor(link, onMove) {
    Object.assign(this, { link, onMove });
    const onFailure = (error) => ((this.#failure = `Not updating: ${error.message}`), this.#show());
    this.poller = poll(link, 1500, () => this.#update(), onFailure);
    byId("moment").oninput = () => this.#move(this.#rows[byId("moment").valueAsNumber]?.[0] ?? null);
    byId("live").onclick = () => this.#move(null);
    byId("play").onclick = () => this.#move(this.step ?? this.#rows[0]?.[0] ?? null, !this.isPlaying);
    byId("record").onchange = () => (
      this.seek(this.#records[byId("record").selectedIndex].address, this.step),
      onMove()
    );
  }

  /** Follows the map's choice. */
  offer(spec, orders, { field, track }, axis) {
    const fits = ({ args: { object, args } }) =>
      object === spec?.name && args.field === field && (args.axis ?? "z") === axis;
    this.#records = track ? [] : orders.filter(isRecordedMap).filter(fits);
    this.#timeUnit = spec?.time_unit;
    const names = this.#records.map(({ id }) => id);
    offer(byId("record"), names);
    byId("record").hidden = names.length < 2;
    byId("timeline").hidden = !spec?.traits.windows || !field;
    byId("past").hidden = !names.length;
    byId("no-past").hidden = names.length > 0;
    byId("record-map").hidden = Boolean(track);
    byId("why-no-past").textContent = track
      ? `This map covers the run since step ${track.step}.`
      : `No past maps of ${clip(field, 40)} are being kept.`;
    // Whoever is looking at a record's past stays there, even once it has been forgotten.
    const shown = this.#records.find(({ index }) => index === this.record?.index);
    this.seek(this.step !== null || !shown?.isForgotten ? shown?.address : null, this.step);
  }

  /** A step is of one record, so if the run has no such record, the present is shown. */
  seek(id, step = null) {
    const named = this.#records.filter((order) => goesBy(order, id));
    const record = named.find((order) => order.step <= (step ?? Infinity)) ?? named[0] ?? this.#records[0] ?? null;
    if (record?.index !== this.record?.index) this.#series = record && new Series(this.link, record);
    this.record = record;
    this.step = record && (!id || named.length) ? step : null;
    this.isPlaying &&= this.step !== null;
    byId("record").value = record?.id;
    this.#show();
    this.poller.wake();
  }

  /** The step to ask the record for, which is never before its first. */
  get wanted() {
    return Math.max(this.step, this.#rows[0]?.[0] ?? this.step);
  }

  /** It changes whenever the wanted map may have, as when a resumed run records more of the steps before it. */
  get key() {
    return [this.record.index, this.wanted, this.#rows[this.#place]?.[0]].join();
  }

  /** The map calls this once it has shown a step. */
  playOn() {
    const next = this.#rows[this.#place + Math.ceil(this.#rows.length / FRAMES_MAX)];
    this.step = next?.[0] ?? null;
    this.isPlaying = Boolean(next);
    this.#show();
  }

  /** While it plays, it is a frame ahead of the map. */
  stopAt(step) {
    if (!this.isPlaying) return;
    [this.step, this.isPlaying] = [step, false];
    this.#show();
  }

  get #rows() {
    return this.#series?.rows ?? [];
  }

  get #place() {
    return this.step === null ? this.#rows.length : this.#rows.findLastIndex(([step]) => step <= this.wanted);
  }

  #move(step, isPlaying = false) {
    this.step = step;
    this.isPlaying = isPlaying && step !== null;
    this.#show();
    this.onMove();
  }

  async #update() {
    const hasMore = await this.#series?.update();
    this.#failure = "";
    this.#show();
    return hasMore ? 0 : undefined;
  }

  #show() {
    const [first] = this.#rows;
    Object.assign(byId("moment"), { max: this.#rows.length, value: this.#place, disabled: !first });
    byId("moment").ariaValueText = this.step === null ? "now" : `step ${this.step}`;
    byId("first-moment").textContent = first ? quantity(first[1], this.#timeUnit) : "";
    byId("live").ariaPressed = this.step === null;
    byId("play").textContent = this.isPlaying ? "Stop" : "Play";
    say(
      byId("past-note"),
      sentences(
        this.record?.isForgotten && "These maps are no longer being recorded",
        this.step !== null && this.wanted > this.step && `Step ${this.step} is before the oldest map`,
        this.#series?.note,
        this.#failure,
      ),
      this.#failure ? "bad" : "warn",
    );
  }
}
