// The map: its controls choose a scene, which is fetched again and again and painted.
// While it is only being watched, its samples are rounded by less than colours can show. Numbers are read from exact ones.

import { Camera } from "./camera.js";
import * as caption from "./caption.js";
import { PALETTES, Scale } from "./colours.js";
import { trace } from "./contours.js";
import { apart, byId, offer, say, surface } from "./dom.js";
import { digitsFor, quantity, sentences, shortfall, withUnit } from "./format.js";
import { Gestures } from "./gestures.js";
import { Layers } from "./layers.js";
import { newestDefinition } from "./orders.js";
import { paintAxes, paintColourBar, paintScene, paintShapes } from "./paint.js";
import { Plane, dimOf, hasLines, placeOf, refinement } from "./plane.js";
import { poll } from "./poll.js";
import { tableOf } from "./results.js";
import { noted, saveButtons, stamped, totalIfCut } from "./save.js";
import { fetchScene, holds, unseenError } from "./scene.js";
import { recordedScene, trackedScene } from "./stored.js";
import { Timeline } from "./timeline.js";
import { readNumber } from "./typed.js";

const REST_MS = 200;
const IDLE_REST_MS = 1000; // while the step stays the same
const TRACK_REST_MS = 2000;
const FRAME_MS = 80;
const OVERLAYS_MAX = 4;
const SLENDER = 4; // A flat domain that is so many times as long as it is wide may be stretched, as any slice may.

const problemOf = ({ missing }) => shortfall(missing);
const gridOf = ({ domain, cells, levels, ratio }) => [domain, cells, levels, ratio].join("/");

/** The colour scale's low and high ends, where NaN follows the data. What is wrong with them is shown, and not used. */
function colourLimits() {
  const controls = [byId("low"), byId("high")];
  const problems = ["", ""];
  const ends = controls.map(({ value }, i) => {
    try {
      return value.trim() ? Number(readNumber("A limit", value)) : NaN;
    } catch (error) {
      problems[i] = error.message;
      return NaN;
    }
  });
  if (ends[0] >= ends[1]) {
    problems.fill("The low limit must be below the high one");
    ends.fill(NaN);
  }
  controls.forEach((control, i) => Object.assign(control, { ariaInvalid: Boolean(problems[i]), title: problems[i] }));
  const problem = problems.find(Boolean);
  say(byId("colour-problem"), problem ? `${problem}. The colours follow the data.` : "");
  return ends;
}

export class MapView {
  camera = new Camera();
  spec = null;
  annotators = []; // functions from the plane to the shapes to draw in it
  levels = []; // of the contours that are drawn
  onPick = () => {};
  onScene = () => {};
  #objects = [];
  #orders = null; // until the run's objects are known
  #plane = new Plane();
  #scene = null;
  #colours = {};
  #usualPalette = "viridis"; // for what is shown. Any other is the user's choice, and stays.
  #revision = 0; // of the choices that make a scene on its way useless
  #held = false;
  #lacksBackdrop = false; // A held map gets the whole domain too, so that it can be panned.
  #idle = false; // the last two scenes were of one step
  #due = false;
  #failure = ""; // of the last fetch

  constructor(link) {
    this.link = link;
    this.canvas = byId("map");
    this.poller = poll(
      link,
      REST_MS,
      (feed) => this.#fetch(feed).then((restMs) => (this.#noteFailure(""), restMs)),
      (error) => this.#noteFailure(error.message),
    );
    link.onOutage(() => this.redraw());
    const moved = () => (this.poller.wake(), this.redraw());
    this.gestures = new Gestures(this.canvas, this.camera, {
      moved,
      changed: () => this.redraw(),
      clicked: (pixel) => this.#pick(pixel),
    });
    offer(byId("palette"), Object.keys(PALETTES));
    byId("object").onchange = () => this.#choose();
    byId("axis").onchange = () => this.#cut();
    byId("offset").oninput = () => this.#slide();
    byId("stretch").onchange = () => ((this.camera.isStretched = byId("stretch").checked), moved());
    this.layers = new Layers(() => this.#changeField());
    this.timeline = new Timeline(link, () => this.#hold(false));
    for (const id of ["outlines", "marks"]) byId(id).onchange = () => this.#refetch();
    for (const id of ["palette", "low", "high"]) byId(id).oninput = () => this.#recolour();
    byId("viewer").onpointerenter = () => this.poller.wake();
    byId("fit").onclick = () => (this.camera.fit(), moved());
    byId("hold").onclick = () => this.#hold(!this.#held);
    byId("profile").onclick = () => this.#drawProfile();
    byId("saving").append(...this.#saveButtons());
    new ResizeObserver(() => (this.camera.resize(this.canvas.clientWidth, this.canvas.clientHeight), moved())).observe(
      this.canvas,
    );
  }

  setObjects(objects, orders) {
    this.#orders = orders;
    this.#objects = objects.filter(
      (spec) => dimOf(spec) >= 2 && (spec.views.layout || Object.keys(spec.fields).length),
    );
    this.#objects.sort((a, b) => b.traits.windows - a.traits.windows);
    offer(
      byId("object"),
      this.#objects.map((spec) => spec.name),
    );
    this.#choose();
  }

  /** Whether it shows what the run has kept, and not the present. */
  get isStored() {
    return Boolean(this.layers.choice.track) || this.timeline.step !== null;
  }

  get isLive() {
    return !this.isStored && !this.#held;
  }

  get plane() {
    return this.#scene?.isStored ? this.#scene.plane : this.#plane;
  }

  get scale() {
    return this.#colours.scale;
  }

  /** The reply of the recorded map that is shown, if one is. */
  get past() {
    return this.#scene?.key ? this.#scene.main.reply : null;
  }

  /** The reply that the picture is from, and what it lacks. */
  get reply() {
    return this.#scene?.main.reply ?? null;
  }

  get shortfall() {
    return this.#scene ? problemOf(this.#scene) : "";
  }

  drawContours(levels) {
    this.levels = levels;
    this.#recolour();
    this.poller.wake();
  }

  /** What is shown, as the address holds it. */
  get view() {
    const { camera, timeline, spec } = this;
    const { field, track, isWhen } = this.layers.choice;
    const [x, y] = camera.centre.map((value, i) => Number(value.toPrecision(digitsFor(value, 0.1 / camera.scale[i]))));
    const changed = (id, usual) => (byId(id).value === usual ? "" : byId(id).value);
    return {
      object: spec.name,
      ...(track ? { track: track.address, when: isWhen } : { field }),
      ...(timeline.step !== null && { record: timeline.record.address, step: timeline.step }),
      ...(dimOf(spec) === 3 && { axis: byId("axis").value, layer: byId("offset").valueAsNumber }),
      ...(!camera.isHome && { x, y, zoom: Number(camera.zoom.toPrecision(5)) }),
      ...{ low: byId("low").value, high: byId("high").value, palette: changed("palette", this.#usualPalette) },
      ...{ outlines: changed("outlines", "level"), bare: !byId("marks").checked, stretch: camera.isStretched },
      contours: this.levels.join(),
    };
  }

  /** Shows a view. What it leaves out stays as it is, and so does what the run doesn't have. */
  show(view) {
    const { camera, levels } = this;
    const layer = () =>
      [this.spec?.name, this.layers.choice.field, this.layers.choice.track?.index, this.layers.choice.isWhen].join();
    const before = layer();
    const set = (id) => {
      const isNew = [...byId(id).options].some(({ value, selected }) => value === view[id] && !selected);
      if (isNew) byId(id).value = view[id];
      return isNew;
    };
    if (set("object")) this.#choose();
    if (this.spec?.name !== view.object) return;
    if (set("axis")) this.#cut();
    if ("layer" in view) ((byId("offset").value = view.layer), this.#slide());
    if ("bare" in view) byId("marks").checked = !view.bare;
    if ("stretch" in view) byId("stretch").checked = camera.isStretched = view.stretch && !byId("stretching").hidden;
    this.layers.choose({ field: view.field, track: view.track, isWhen: view.when });
    this.#changeField();
    ["palette", "outlines"].forEach(set);
    this.timeline.seek(view.record, view.step);
    for (const id of ["low", "high"]) byId(id).value = view[id] ?? "";
    this.levels = view.contours ?? (layer() === before ? levels : []);
    if (["x", "y", "zoom"].every((name) => name in view)) camera.look([view.x, view.y], view.zoom);
    this.canvas.scrollIntoView({ block: "nearest" });
  }

  redraw() {
    if (!this.#due) requestAnimationFrame(() => this.#paint());
    this.#due = true;
  }

  #choose() {
    const old = this.spec;
    const spec = (this.spec = this.#objects.find(({ name }) => name === byId("object").value));
    const isOtherLayer = this.layers.offer(spec, this.#orders);
    this.redraw();
    byId("slicing").hidden = !spec || dimOf(spec) < 3;
    byId("outlining").hidden = !spec?.traits.boxes;
    byId("profile").hidden = byId("open-gis").hidden = !spec?.traits.windows;
    byId("discharge").hidden = !spec?.views.flux?.params.start || dimOf(spec) !== 2;
    byId("levee").hidden = !spec?.commands.write?.stock || !hasLines(spec);
    byId("marking").hidden = !this.#objects.some((other) => other !== spec && other.traits.roams);
    if (isOtherLayer || spec?.name !== old?.name || spec?.incarnation !== old?.incarnation) this.#changeField();
    if (spec && gridOf(spec) !== gridOf(old ?? {})) this.#cut();
    this.#offerPast();
  }

  #offerPast() {
    this.timeline.offer(this.spec, this.#orders, this.layers.choice, byId("axis").value);
  }

  #changeField() {
    const axis = this.layers.choice.track?.args.axis;
    byId("axis").disabled = Boolean(axis);
    if (axis && axis !== byId("axis").value) ((byId("axis").value = axis), this.#cut());
    byId("low").value = byId("high").value = "";
    this.levels = [];
    const usual = this.layers.choice.field === "depth" && !this.layers.choice.isWhen ? "water" : "viridis";
    if (byId("palette").value === this.#usualPalette) byId("palette").value = usual;
    this.#usualPalette = usual;
    this.#offerPast();
    this.#dropScene();
    this.#refetch();
  }

  /** The slider counts finest cells, and the plane goes through their centres. */
  #cut() {
    const { spec } = this;
    if (dimOf(spec) < 3) byId("axis").value = "z";
    const plane = new Plane(byId("axis").value);
    const layers = (spec.cells[plane.through] ?? 1) * refinement(spec, spec.levels - 1, plane.through % dimOf(spec));
    Object.assign(byId("offset"), { min: 0, max: layers - 1, value: Math.floor(layers / 2) });
    this.camera.fit(plane.flatBox(spec.domain));
    const [left, bottom, right, top] = this.camera.home;
    const isSlender = Math.abs(Math.log((right - left) / (top - bottom))) >= Math.log(SLENDER);
    byId("stretching").hidden = dimOf(spec) < 3 && !isSlender;
    if (byId("stretching").hidden) byId("stretch").checked = this.camera.isStretched = false;
    this.#offerPast();
    this.gestures.cancel();
    this.#dropScene();
    this.#slide();
  }

  #slide() {
    const { domain } = this.spec;
    const plane = (this.#plane = new Plane(byId("axis").value));
    if (domain.length === 6) {
      plane.offset = this.spec.cells.length
        ? placeOf(this.spec, this.spec.levels - 1, plane.through, byId("offset").valueAsNumber + 0.5)
        : (domain[plane.through] + domain[3 + plane.through]) / 2;
    }
    byId("offset-text").value = `= ${quantity(plane.offset, this.spec.unit, 5)}`;
    this.#refetch();
  }

  /** Its captions go at once, and not at the next paint, since they say that there is something to click or save. */
  #dropScene() {
    this.#scene = null;
    byId("shown").textContent = byId("readout").value = "";
    byId("key").replaceChildren();
  }

  #noteFailure(failure) {
    if (failure !== this.#failure) this.redraw();
    this.#failure = failure;
  }

  /** The picture's own warning stays for as long as the picture, whatever else there is to say. */
  get #problem() {
    if (!this.spec) return this.#orders ? "This simulation has no mesh or point set to draw." : "";
    const failure = this.link.outage || (this.#failure && (this.link.awaitedRepeat || this.#failure));
    return sentences(this.#scene && problemOf(this.#scene), failure && `Not updating: ${failure}`);
  }

  get #key() {
    const contours =
      this.#scene.window && this.levels.length ? [{ text: `contours at ${this.levels.join(", ")}` }] : [];
    return [...caption.key(this.#scene, byId("outlines").value, this.scale), ...contours];
  }

  #refetch() {
    this.#revision++;
    this.#hold(false);
    this.redraw();
  }

  #hold(held) {
    if (held && this.past) this.timeline.stopAt(this.past.step);
    byId("hold").ariaPressed = this.#held = held;
    this.#lacksBackdrop = held && !this.isStored && !this.camera.isHome;
    this.poller.askAnew();
  }

  async #fetch(feed) {
    if (!this.spec || (this.#held && !this.#lacksBackdrop) || this.camera.frame.width < 2) return IDLE_REST_MS;
    if (this.isStored) return (feed.stop(), this.#fetchStored());
    const [{ spec, camera }, plane, wasHeld] = [this, this.#plane, this.#held];
    const [revision, started] = [this.#revision, performance.now()];
    const others = this.#objects.filter((other) => other !== spec && other.traits.roams && plane.suits(other));
    const isInUse = wasHeld || byId("viewer").matches(":hover, :has(:focus-visible)");
    const watched = this.#scene?.window && !this.#scene.isStored && !this.#idle && !isInUse && !this.levels.length;
    let scene = await fetchScene(feed, {
      spec,
      plane,
      field: this.layers.choice.field,
      backdrop: wasHeld && { box: camera.home, pixelsPerUnit: camera.scale.map((each) => each / camera.zoom) },
      box: camera.visible,
      pixelsPerUnit: camera.scale,
      outlines: byId("outlines").value !== "none",
      overlays: byId("marks").checked ? others.slice(0, OVERLAYS_MAX) : [],
      tolerance: watched ? unseenError(this.#scene.window, this.#colours.scale) : 0,
    });
    // The tolerance came from the last picture, and the values' range may have shrunk since.
    if (scene.tolerance && scene.tolerance > 4 * unseenError(scene.window, this.#colours.scale))
      scene = await fetchScene(feed, { ...scene, tolerance: 0 });
    if (revision !== this.#revision || this.#held !== wasHeld || this.isStored) return 0;
    this.#lacksBackdrop = false;
    this.#idle = scene.main.reply.step === this.#scene?.main.reply.step;
    this.#take(scene);
    return this.#idle ? IDLE_REST_MS : Math.max(REST_MS, Math.min(IDLE_REST_MS, performance.now() - started));
  }

  /** While the slider is being dragged, each map that arrives is shown. */
  async #fetchStored() {
    const { link, spec, timeline } = this;
    const [{ track, isWhen }, revision] = [this.layers.choice, this.#revision];
    const definition = newestDefinition(this.#orders, spec, this.layers.choice.field);
    const isOutdated = definition?.index > (track ?? timeline.record).index;
    const key = track ? null : [timeline.key, link.status?.attempt, isOutdated].join();
    if (!key || key !== this.#scene?.key) {
      const scene = await (track
        ? trackedScene(link, spec, track, isWhen)
        : recordedScene(link, spec, timeline.record, timeline.wanted));
      if (revision !== this.#revision || this.#held || !this.isStored) return 0;
      if (isOutdated) scene.notes.push((scene.caution = `by an earlier definition of ${definition.name}`));
      this.#take({ ...scene, key });
    }
    if (!timeline.isPlaying) return TRACK_REST_MS;
    timeline.playOn();
    return FRAME_MS;
  }

  #take(scene) {
    this.#scene = scene;
    this.#recolour();
    this.onScene();
  }

  #recolour() {
    if (!this.#scene) return;
    const { main, window, backdrop } = this.#scene;
    const scale = main.values && new Scale(byId("palette").value, ...colourLimits(), main.values, main.mask);
    const pictureOf = (layer) => layer && scale.picture(layer.value, layer.mask, layer.unreachable);
    const contours = window && this.levels.length ? trace(window, this.levels) : [];
    this.#colours = { scale, picture: pictureOf(window), backdrop: pictureOf(backdrop), contours };
    byId("key").replaceChildren(...this.#key.map(caption.keyElement));
    this.redraw();
  }

  #paint() {
    this.#due = false;
    const { camera, gestures } = this;
    const [scene, { scale }, { pen }] = [this.#scene, this.#colours, surface(this.canvas)];
    say(byId("hint"), gestures.hint);
    say(byId("map-problem"), this.#problem);
    byId("shown").textContent = scene ? caption.shown(scene) : "";
    byId("readout").value =
      scene && gestures.pixel ? caption.readout(scene, camera, gestures.pixel, gestures.here) : "";
    byId("offset").hidden = byId("offset-text").hidden = !this.spec?.traits.windows;
    for (const id of ["offset", "outlines", "marks"]) byId(id).disabled = this.isStored;
    if (!this.spec) return;
    pen.save();
    pen.rect(...camera.rectangle(camera.visible));
    pen.clip();
    if (scene) paintScene(pen, camera, scene, this.#colours, byId("outlines").value);
    const marks = this.annotators.flatMap((shapes) => apart("Some marks", () => shapes(this.plane), []));
    paintShapes(pen, camera, [...marks, ...gestures.shapes]);
    pen.restore();
    paintAxes(pen, camera, this.plane.names, this.spec.unit);
    if (scene && scale) paintColourBar(pen, camera, scale, caption.title(scene));
  }

  #saveButtons() {
    const table = (scene) => {
      const [{ spec, field, plane, tolerance, facts = [], caution }, { reply }] = [scene, scene.main];
      const rows = tableOf({ spec, args: { field: field || undefined, axis: plane.axis }, result: reply.result });
      const more = tolerance ? [["tolerance", tolerance]] : totalIfCut(rows, reply);
      return noted(stamped(rows, reply, withUnit("time", spec.time_unit), [...facts, ...more]), caution);
    };
    const words = (scene) => `${scene.spec.name} ${scene.field}. ${caption.shown(scene)}. ${problemOf(scene)}`;
    return saveButtons({
      name: () => this.#scene && `${this.spec.name} ${this.#scene.field} step ${this.#scene.main.reply.step}`,
      ready: () => this.exactScene(),
      table: () => table(this.#scene),
      picture: () => (this.#paint(), { rows: [[words(this.#scene)]], canvas: this.canvas, key: this.#key }),
    });
  }

  /** A picture that is held, or can't be fetched again, stays as it is. */
  async exactScene() {
    if (!this.#scene?.tolerance || this.#held || this.#scene.isStored) return this.#scene;
    const revision = ++this.#revision;
    const scene = await fetchScene(this.link, { ...this.#scene, tolerance: 0 }).catch(() => null);
    if (scene && revision === this.#revision) this.#scene = scene;
    this.#recolour();
    return this.#scene;
  }

  async #drawProfile() {
    const { points } = await this.gestures.draw("line");
    if (!points) return;
    const path = points.map((point) => this.plane.point(this.spec, point));
    const via = path.length > 2 ? { via: path.slice(1, -1) } : {};
    this.onPick({
      spec: this.spec,
      line: { field: this.layers.choice.field, start: path[0], end: path.at(-1), ...via },
    });
  }

  #pick(pixel) {
    const scene = this.#scene;
    if (!scene) return;
    const point = caption.nearestPoint(scene, this.camera, pixel);
    if (point?.set.spec.ids) return this.onPick({ spec: point.set.spec, id: point.id, field: point.set.field });
    const at = this.gestures.here;
    if (scene.window && holds(this.camera.visible, at))
      this.onPick({ spec: scene.spec, field: this.layers.choice.field, at: scene.plane.point(scene.spec, at) }, pixel);
  }
}
