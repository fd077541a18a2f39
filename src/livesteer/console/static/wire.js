// Messages as the WebSocket carries them. An array becomes {data, shape}, and whole numbers keep all 64 bits.

const ARRAYS = {
  float64: Float64Array,
  float32: Float32Array,
  bool: Uint8Array,
  int64: BigInt64Array,
  int32: Int32Array,
  int16: Int16Array,
  int8: Int8Array,
  uint64: BigUint64Array,
  uint32: Uint32Array,
  uint16: Uint16Array,
  uint8: Uint8Array,
};

export function encode(message) {
  return JSON.stringify(message, (_, value) => {
    if (typeof value !== "bigint") return value;
    return Number.isSafeInteger(Number(value)) ? Number(value) : JSON.rawJSON(String(value));
  });
}

export function parse(text, revive = (value) => value) {
  return JSON.parse(text, (_, value, context) => {
    const rounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
    return rounded ? BigInt(context.source) : revive(value);
  });
}

export function decode(frame) {
  if (typeof frame === "string") return parse(frame);
  const length = new DataView(frame).getUint32(0, true);
  return parse(new TextDecoder().decode(new Uint8Array(frame, 4, length)), (value) => {
    if (!value?.$array) return value;
    const count = value.shape.reduce((product, size) => product * size, 1);
    return { data: new ARRAYS[value.$array](frame, 4 + length + value.offset, count), shape: value.shape };
  });
}
