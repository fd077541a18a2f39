// Colour scales. Viridis and magma are matplotlib's (CC0); blue–red and water are Cynthia Brewer's RdBu and Blues.

import { limits } from "./format.js";

export const PALETTES = {
  viridis: "440154 472d7b 3b528b 2c728e 21918c 28ae80 5ec962 addc30 fde725",
  magma: "000004 1c1044 4f127b 812581 b5367a e55064 fb8761 fec287 fcfdbf",
  "blue–red": "2166ac 4393c3 92c5de d1e5f0 f7f7f7 fddbc7 f4a582 d6604d b2182b",
  water: "9ecae1 4292c6 2171b5 08519c 08306b",
  grey: "111111 f4f4f4",
};
export const INK = "#1b2430";
export const ACCENT = "#1f5fa8";
export const QUIET = "#5f6b7a";
export const RULE = "#dde2e8";
export const ALARM = "#b3261e";
export const MARK = "#8e3bb5"; // of the history's commands
export const GROUND = [238, 241, 244];
export const DRY = [233, 226, 207]; // the lowest shade of water, unless all that is in sight is wet
export const NOT_FINITE = [255, 0, 255];

const LEVELS = ["#ffffff", "#8fd8ff", "#ffd166", "#ffa45e", "#ff7a7a", "#c59bff", "#7dffb0", "#b0b8c4"];

export const ofLevel = (level) => LEVELS[level % LEVELS.length];
export const ofRank = (rank) => `hsl(${(rank * 137.508 + 20) % 360} 95% 68%)`;

function shades(palette) {
  const stops = PALETTES[palette].split(" ").map((hex) => hex.match(/../g).map((pair) => parseInt(pair, 16)));
  return Array.from({ length: 256 }, (_, shade) => {
    const place = (shade / 255) * (stops.length - 1);
    const below = Math.min(Math.floor(place), stops.length - 2);
    return stops[below].map((start, channel) =>
      Math.round(start + (stops[below + 1][channel] - start) * (place - below)),
    );
  });
}

/** From values to colours. A limit that is NaN follows the data; blue–red then stays centred on zero. */
export class Scale {
  constructor(palette, low, high, values, mask) {
    let [least, most] = limits(values, mask);
    if (palette === "blue–red") [least, most] = [Math.min(least, -most), Math.max(most, -least)];
    this.low = Number.isNaN(low) ? least : low;
    this.high = Number.isNaN(high) ? most : high;
    if (this.low >= this.high && Number.isNaN(low)) this.low = this.high - (most - least);
    if (this.low >= this.high) this.high = this.low + (most - least);
    this.shades = shades(palette);
    if (palette === "water" && (this.low <= 0 || !Number.isNaN(low))) this.shades[0] = DRY;
  }

  rgb(value) {
    if (!Number.isFinite(value)) return NOT_FINITE;
    const share = (value / 2 - this.low / 2) / (this.high / 2 - this.low / 2); // A blow-up's differences overflow.
    return this.shades[Math.max(0, Math.min(255, Math.floor(256 * share) || 0))];
  }

  /** A window as a picture, top row first, clear where samples are missing. Known holes hide what is beneath. */
  picture({ data, shape: [rows, columns] }, mask, unreachable = mask) {
    const image = new ImageData(columns, rows);
    for (let i = 0; i < data.length; i++) {
      if (unreachable?.[i]) continue;
      const rgb = mask?.[i] ? GROUND : this.rgb(Number(data[i]));
      const pixel = 4 * ((rows - 1 - Math.floor(i / columns)) * columns + (i % columns));
      for (let channel = 0; channel < 3; channel++) image.data[pixel + channel] = rgb[channel];
      image.data[pixel + 3] = 255;
    }
    const canvas = new OffscreenCanvas(columns, rows);
    canvas.getContext("2d").putImageData(image, 0, 0);
    return canvas;
  }
}
