// Scenes of what the run has kept: a recorded map, or a track. Each is one picture, which doesn't follow the camera.

import { quantity } from "./format.js";
import { Failure } from "./link.js";
import { trackWords } from "./orders.js";
import { Plane } from "./plane.js";
import { isWindow } from "./results.js";
import { readWindow } from "./scene.js";

const TRACK_SAMPLES_MAX = 1 << 18; // which one reply holds

export async function recordedScene(link, spec, { name, index, step: first, args: { args } }, step) {
  if (link.status?.state === "paused" && link.status.step === first)
    throw new Failure({ code: "unavailable", message: `${name} has no map yet; its first comes when the run goes on` });
  const { reply } = await link.ask("ReadRecorded", { name, order: index, at_step: step });
  if (!isWindow(reply.result)) throw new Failure({ code: "bad_request", message: `${name} holds no picture` });
  const tolerance = args.tolerance ?? 0;
  const notes = [...(tolerance ? [`to within ${quantity(tolerance, reply.result.unit, 2)}`] : []), "recorded"];
  return sceneOf(spec, args, reply, { field: args.field, tolerance, notes });
}

/** With `isWhen`, it shows the time at which each extreme was reached. */
export async function trackedScene(link, spec, track, isWhen) {
  const { name, shape, how } = track.args;
  const stride = Math.ceil(Math.sqrt((shape[0] * shape[1]) / TRACK_SAMPLES_MAX));
  const reply = await link.tracked({ name, order: track.index, stride });
  const { result } = reply;
  if (isWhen && result.when) Object.assign(result, { value: result.when, unit: spec.time_unit });
  if (stride % 2 === 0) result.extent = movedByHalf(result, stride);
  const missed = result.steps_missed;
  const scene = sceneOf(spec, track.args, reply, {
    field: trackWords({ args: result }, isWhen),
    notes: [
      `since step ${result.since_step}`,
      ...(track.isForgotten ? ["forgotten"] : []),
      ...(stride > 1 ? [`1 in ${stride} rows and columns`] : []),
    ],
    isOfFirstTimes: how === "first",
    facts: [["since step", result.since_step], ["steps missed", missed], ...(stride > 1 ? [["stride", stride]] : [])],
  });
  if (scene.isOfFirstTimes) scene.window.mask = Uint8Array.from(scene.window.values, Number.isNaN);
  return scene;
}

/** A square with an even side has no middle sample. The gateway gives the one after the middle, so the squares move. */
function movedByHalf(
  {
    extent: [left, bottom, right, top],
    value: {
      shape: [rows, columns],
    },
  },
  stride,
) {
  const [x, y] = [(right - left) / columns, (top - bottom) / rows].map((side) => side / stride / 2);
  return [left + x, bottom + y, right + x, top + y];
}

function sceneOf(spec, { axis }, reply, more) {
  const [window, plane] = [readWindow(reply), new Plane(axis ?? "z", reply.result.offset ?? 0)];
  return { spec, plane, window, main: window, pointSets: [], missing: reply.missing, isStored: true, ...more };
}
