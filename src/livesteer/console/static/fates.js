// What is said under the form. The words beside the button are about the last press, and about nothing else.
//
// Once the user has moved on, a command that is still under way gets a line of its own.

import { byId, make, say } from "./dom.js";

export class Fates {
  #current = null; // the command that the words beside the button are about: {name, text, tone, isLast, line}
  #earlier = [];

  /** Words of the form's own, such as what is wrong with an input. */
  say(text, tone) {
    const command = this.#current;
    this.#current = null;
    if (command && !command.isLast) {
      byId("earlier").append((command.line = make("p")));
      this.#earlier.push(command);
      this.#show(command);
    }
    say(byId("fate"), text, tone);
  }

  /** A line about another tab's command, which stays until the next one is sent. */
  note(text) {
    const line = make("p");
    say(line, text, "bad");
    byId("earlier").append(line);
    this.#earlier.push({ line, isLast: true });
  }

  /** Clears the form's own words, and leaves a command's. */
  forgetOwn() {
    if (!this.#current) this.say("");
  }

  /** Returns the function by which a command tells its fate. */
  begin(name) {
    this.say("");
    for (const { line, isLast } of this.#earlier) if (isLast) line.remove();
    this.#earlier = this.#earlier.filter(({ isLast }) => !isLast);
    const command = (this.#current = { name });
    return (text, tone, isLast = false) => this.#show(Object.assign(command, { text, tone, isLast }));
  }

  #show({ name, text, tone, line }) {
    if (line) say(line, `Earlier, ${name}: ${text}`, tone);
    else say(byId("fate"), text, tone);
  }
}
