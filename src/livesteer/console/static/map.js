// The live map: its controls choose a scene, which is fetched again and again and painted.
// While it is only being watched, its samples are rounded by less than colours can show. Numbers are read from exact ones.

import { Camera } from "./camera.js";
import * as caption from "./caption.js";
import { PALETTES, Scale } from "./colours.js";
import { byId, offer, say, surface } from "./dom.js";
import { quantity, shortfall, withUnit } from "./format.js";
import { Gestures } from "./gestures.js";
import { paintAxes, paintColourBar, paintScene, paintShapes } from "./paint.js";
import { Plane, dimOf, refinement, spacing } from "./plane.js";
import { poll } from "./poll.js";
import { tableOf } from "./results.js";
import { saveButtons, stamped, totalIfCut } from "./save.js";
import { fetchScene, hasCells, holds, unseenError } from "./scene.js";
import { readNumber } from "./typed.js";

const REST_MS = 200;
const IDLE_REST_MS = 1000; // while the step stays the same
const OVERLAYS_MAX = 4;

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
  plane = new Plane();
  spec = null;
  annotators = []; // functions from the plane to the shapes to draw in it
  onPick = () => {};
  #objects = [];
  #scene = null;
  #colours = {};
  #revision = 0; // of the choices that make a scene on its way useless
  #held = false;
  #idle = false; // the last two scenes were of one step
  #due = false;

  constructor(link) {
    this.link = link;
    this.canvas = byId("map");
    this.poller = poll(
      link,
      REST_MS,
      (feed) => this.#fetch(feed),
      (error) => say(byId("map-problem"), `Not updating: ${error.message}`),
    );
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
    byId("field").onchange = () => this.#changeField();
    for (const id of ["outlines", "marks"]) byId(id).onchange = () => this.#refetch();
    for (const id of ["palette", "low", "high"]) byId(id).oninput = () => this.#recolour();
    byId("viewer").onpointerenter = () => this.poller.wake();
    byId("fit").onclick = () => (this.camera.fit(), moved());
    byId("pause").onclick = () => this.#hold(!this.#held);
    byId("profile").onclick = () => this.#drawProfile();
    byId("saving").append(...this.#saveButtons());
    new ResizeObserver(() => (this.camera.resize(this.canvas.clientWidth, this.canvas.clientHeight), moved())).observe(
      this.canvas,
    );
  }

  setObjects(objects) {
    this.#objects = objects.filter((spec) => dimOf(spec) >= 2 && (spec.views.layout || Object.keys(spec.fields).length));
    this.#objects.sort((a, b) => hasCells(b) - hasCells(a));
    offer(
      byId("object"),
      this.#objects.map((spec) => spec.name),
    );
    this.#choose();
  }

  redraw() {
    if (!this.#due) requestAnimationFrame(() => this.#paint());
    this.#due = true;
  }

  #choose() {
    const old = this.spec;
    const spec = (this.spec = this.#objects.find(({ name }) => name === byId("object").value));
    offer(byId("field"), Object.keys(spec?.fields ?? {}));
    say(byId("map-problem"), spec ? "" : "This simulation has no mesh or point set to draw.");
    byId("slicing").hidden = !spec || dimOf(spec) < 3;
    byId("offset").hidden = byId("offset-text").hidden = byId("outlining").hidden = spec?.kind !== "mesh";
    byId("profile").hidden = !hasCells(spec);
    byId("marking").hidden = !this.#objects.some((other) => other !== spec && other.kind === "points");
    if (spec?.name !== old?.name || spec?.incarnation !== old?.incarnation) this.#changeField();
    if (spec && gridOf(spec) !== gridOf(old ?? {})) this.#cut();
  }

  #changeField() {
    byId("low").value = byId("high").value = "";
    this.#dropScene();
    this.#refetch();
  }

  /** The slider counts finest cells, and the plane goes through their centres. */
  #cut() {
    const { spec } = this;
    if (dimOf(spec) < 3) byId("axis").value = "z";
    const plane = new Plane(byId("axis").value);
    const layers = (spec.cells[plane.through] ?? 1) * refinement(spec, spec.levels - 1);
    Object.assign(byId("offset"), { min: 0, max: layers - 1, value: Math.floor(layers / 2) });
    this.camera.fit(plane.flatBox(spec.domain));
    this.gestures.cancel();
    this.#dropScene();
    this.#slide();
  }

  #slide() {
    const { domain } = this.spec;
    const plane = (this.plane = new Plane(byId("axis").value));
    if (domain.length === 6) {
      const cell =
        spacing(this.spec, this.spec.levels - 1)[plane.through] ?? domain[3 + plane.through] - domain[plane.through];
      plane.offset = domain[plane.through] + (byId("offset").valueAsNumber + 0.5) * cell;
    }
    byId("offset-text").value = `= ${quantity(plane.offset, this.spec.unit, 5)}`;
    this.#refetch();
  }

  /** Its captions go at once, and not at the next paint, since they say that there is something to click or save. */
  #dropScene() {
    this.#scene = null;
    byId("shown").textContent = byId("readout").value = "";
  }

  #refetch() {
    this.#revision++;
    this.#hold(false);
    this.redraw();
  }

  #hold(held) {
    byId("pause").ariaPressed = this.#held = held;
    this.poller.wake();
  }

  async #fetch(feed) {
    if (!this.spec || this.#held || this.camera.frame.width < 2) return IDLE_REST_MS;
    const { spec, plane, camera } = this;
    const [revision, started] = [this.#revision, performance.now()];
    const others = this.#objects.filter((other) => other !== spec && other.kind === "points" && plane.suits(other));
    const watched = this.#scene?.window && !this.#idle && !byId("viewer").matches(":hover, :has(:focus-visible)");
    let scene = await fetchScene(feed, {
      spec,
      plane,
      field: byId("field").value,
      box: camera.visible,
      pixelsPerUnit: camera.scale,
      outlines: byId("outlines").value !== "none",
      overlays: byId("marks").checked ? others.slice(0, OVERLAYS_MAX) : [],
      tolerance: watched ? unseenError(this.#scene.window, this.#colours.scale) : 0,
    });
    // The tolerance came from the last picture, and the values' range may have shrunk since.
    if (scene.tolerance && scene.tolerance > 4 * unseenError(scene.window, this.#colours.scale))
      scene = await fetchScene(feed, { ...scene, tolerance: 0 });
    if (revision !== this.#revision || this.#held) return 0;
    this.#idle = scene.main.reply.step === this.#scene?.main.reply.step;
    this.#scene = scene;
    say(byId("map-problem"), shortfall(scene.missing));
    this.#recolour();
    return this.#idle ? IDLE_REST_MS : Math.max(REST_MS, Math.min(IDLE_REST_MS, performance.now() - started));
  }

  #recolour() {
    if (!this.#scene) return;
    const { main, window } = this.#scene;
    const scale = main.values && new Scale(byId("palette").value, ...colourLimits(), main.values, main.mask);
    this.#colours = { scale, picture: window && scale.picture(window.value, window.mask, window.unreachable) };
    byId("key").replaceChildren(...caption.key(this.#scene, byId("outlines").value));
    this.redraw();
  }

  #paint() {
    this.#due = false;
    const { camera, gestures } = this;
    const [scene, { scale, picture }, { pen }] = [this.#scene, this.#colours, surface(this.canvas)];
    say(byId("hint"), gestures.hint);
    byId("shown").textContent = scene ? caption.shown(scene) : "";
    byId("readout").value =
      scene && gestures.pixel ? caption.readout(scene, camera, gestures.pixel, gestures.here) : "";
    if (!this.spec) return;
    pen.save();
    pen.rect(...camera.rectangle(camera.visible));
    pen.clip();
    if (scene) paintScene(pen, camera, scene, scale, picture, byId("outlines").value);
    paintShapes(pen, camera, [...this.annotators.flatMap((shapes) => shapes(this.plane)), ...gestures.shapes]);
    pen.restore();
    paintAxes(pen, camera, this.plane.names, this.spec.unit);
    if (scene && scale) paintColourBar(pen, camera, scale, caption.title(scene));
  }

  #saveButtons() {
    const table = ({ spec, field, plane, tolerance, main: { reply } }) => {
      const rows = tableOf({ spec, args: { field: field || undefined, axis: plane.axis }, result: reply.result });
      const more = tolerance ? [["tolerance", tolerance]] : totalIfCut(rows, reply);
      return stamped(rows, reply, withUnit("time", spec.time_unit), more);
    };
    const words = (scene) => `${scene.spec.name} ${scene.field}. ${caption.shown(scene)}. ${shortfall(scene.missing)}`;
    return saveButtons({
      name: () => this.#scene && `${this.spec.name} ${this.#scene.field} step ${this.#scene.main.reply.step}`,
      ready: () => this.#makeExact(),
      table: () => table(this.#scene),
      picture: () => (this.#paint(), { rows: [[words(this.#scene)]], canvas: this.canvas }),
    });
  }

  /** A picture that is held, or can't be fetched again, stays as it is. */
  async #makeExact() {
    if (!this.#scene?.tolerance || this.#held) return;
    const revision = ++this.#revision;
    const scene = await fetchScene(this.link, { ...this.#scene, tolerance: 0 }).catch(() => null);
    if (scene && revision === this.#revision) this.#scene = scene;
    this.#recolour();
  }

  async #drawProfile() {
    const { points } = await this.gestures.draw("line");
    if (!points) return;
    const path = points.map((point) => this.plane.point(this.spec, point));
    const via = path.length > 2 ? { via: path.slice(1, -1) } : {};
    this.onPick({ spec: this.spec, line: { field: byId("field").value, start: path[0], end: path.at(-1), ...via } });
  }

  #pick(pixel) {
    const scene = this.#scene;
    if (!scene) return;
    const point = caption.nearestPoint(scene, this.camera, pixel);
    if (point?.set.spec.ids) return this.onPick({ spec: point.set.spec, id: point.id, field: point.set.field });
    const at = this.gestures.here;
    if (scene.window && holds(this.camera.visible, at))
      this.onPick({ spec: scene.spec, field: scene.field, at: scene.plane.point(scene.spec, at) });
  }
}
