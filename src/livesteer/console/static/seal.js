// Over plain HTTP a token leaves the page only sealed, for the gateway that served the page. See front/seals.py.

const OFFER_MS = 4000;
const STAND_INS = /^ls[tk]_/; // Tickets and session keys are of no use to the port's next holder.
const CURVE = { name: "ECDH", namedCurve: "P-256" };
const IS_PLAIN = location.protocol === "http:";

const toHex = (buffer) => Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
const fromHex = (text) => Uint8Array.from(text.match(/../g), (pair) => parseInt(pair, 16));
const bytesOf = (text) => new TextEncoder().encode(text);

const askOffer = (signal) =>
  fetch("seal", { signal })
    .then((response) => (response.ok ? response.json() : null))
    .catch(() => null);

// Its key is trusted as far as the page's own code is, and so it is waited for as long.
const loadedWith = IS_PLAIN ? await askOffer() : null;

let newestChallenge = loadedWith?.challenge;

export const WHY_UNSEALED = crypto.subtle
  ? "this page lost its gateway while it was loading; reload it"
  : "this page can't protect a token; open it with https://, or paste a link from `livesteer console`";

/**
 * Call it before a socket is made. It returns the function that seals for that socket, which resolves to what to log in
 * with, or to null for a token that this page can't seal. That throws if the job's challenge is newer than the socket,
 * whose other end may then be the port's former holder. The next socket can use that challenge.
 */
export function sealer() {
  const challenge = newestChallenge;
  return (secret) => sealed(secret, challenge);
}

async function sealed(secret, challenge) {
  if (!IS_PLAIN || STAND_INS.test(secret)) return secret;
  const { subtle } = crypto; // Browsers offer it to a plain page only at a loopback address.
  if (!subtle || !loadedWith) return null;
  newestChallenge = (await askOffer(AbortSignal.timeout(OFFER_MS)))?.challenge ?? newestChallenge;
  if (newestChallenge !== challenge) throw new Error("another job has the port");
  const theirs = await subtle.importKey("raw", fromHex(loadedWith.key), CURVE, false, []);
  const { privateKey, publicKey } = await subtle.generateKey(CURVE, false, ["deriveKey"]);
  const cipher = { name: "AES-GCM", length: 256, iv: new Uint8Array(12), additionalData: bytesOf(challenge) };
  const key = await subtle.deriveKey({ ...CURVE, public: theirs }, privateKey, cipher, false, ["encrypt"]);
  const [point, text] = await Promise.all([
    subtle.exportKey("raw", publicKey),
    subtle.encrypt(cipher, key, bytesOf(secret)),
  ]);
  return `lse_${toHex(point)}.${toHex(text)}`;
}
