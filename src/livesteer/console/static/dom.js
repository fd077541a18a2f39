// Building the page. Strings become text nodes, never markup.

/** The run's panels. They are in the document only while somebody is signed in. */
export const panels = document.querySelector("main");

export const byId = (id) => document.getElementById(id) ?? panels.querySelector(`#${id}`);

export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Offer these names, and keep the choice if it is still among them. */
export function offer(select, names) {
  const chosen = select.value;
  select.replaceChildren(...names.map((name) => new Option(name, name)));
  if (names.includes(chosen)) select.value = chosen;
}

export function describe(list, pairs) {
  list.replaceChildren(...pairs.flatMap(([term, text]) => [make("dt", {}, term), make("dd", {}, text)]));
}

export function say(element, text, tone = "") {
  if (element.textContent !== text) element.textContent = text;
  Object.assign(element, { className: tone, hidden: !text });
}

/** Returns what `show` does. If that throws, the page names `what`, and goes on with `fallback` in its place. */
export function apart(what, show, fallback) {
  try {
    return show();
  } catch (error) {
    const notice = byId("page-problem");
    const words = `${what} can't be shown: ${error.message}.`;
    if (notice.textContent !== words) reportError(error);
    say(notice, words);
    addEventListener("click", forgetProblem, { capture: true, once: true });
    return fallback;
  }
}

const forgetProblem = () => say(byId("page-problem"), "");

/** A canvas for a picture that is saved, and not shown. */
export const sheet = () => make("canvas", { size: [900, 520] });
export const sizeOf = (canvas) => canvas.size ?? [canvas.clientWidth, canvas.clientHeight];

/** A cleared context that draws in CSS pixels, at the screen's full resolution. */
export function surface(canvas) {
  const [width, height] = sizeOf(canvas);
  canvas.width = Math.round(width * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(document.body).fontFamily}`;
  return { pen, width, height };
}
