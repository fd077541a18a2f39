// The commands that this browser's tabs have yet to get into the log, oldest first.
//
// Tabs share it, so that their commands keep one order and a duplicated tab knows of a withdrawal. It is in IndexedDB,
// whose transactions exclude each other across tabs. A record is {place, run_id, user, request, file}, where
// `file` is a forcing's series that the gateway has yet to read.

import { randomName } from "./wire.js";

const STORE = "commands";
const WITHDRAWN = "withdrawn";
const WITHDRAWN_MAX = 100;
let opened;

/** The log knows by this name which commands are in one order, and tests them for conflicts with any other outbox's. */
export const newClient = () => `outbox/${(localStorage.outbox ??= randomName())}/${randomName()}`;

export const isSameSender = (a, b) => a.run_id === b.run_id && a.user === b.user;

const resultOf = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

function open() {
  const request = indexedDB.open("livesteer", 1);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE, { keyPath: "place", autoIncrement: true });
  return resultOf(request).then((database) => Object.assign(database, { onclose: () => (opened = null) }));
}

/** Resolves to what `change(records, store)` returns, once its changes are stored. No tab sees a part of them. */
async function transact(change) {
  const transaction = (await (opened ??= open())).transaction(STORE, "readwrite");
  const store = transaction.objectStore(STORE);
  return new Promise((resolve, reject) => {
    let result;
    store.getAll().onsuccess = ({ target }) => (result = change(target.result, store));
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(new Error(`The browser can't store the command: ${transaction.error?.message}`));
  });
}

export const add = (record) => transact((_, store) => void store.add(record));

/**
 * Calls `change` on a client's record, which is deleted if that returns false. Resolves to the record and to the
 * oldest of the same run and user that is ahead of it, or to nothing if the record has gone.
 */
export function update(client, change) {
  return transact((records, store) => {
    const record = records.find((each) => each.request.client === client);
    if (!record) return {};
    if (change?.(record) === false) store.delete(record.place);
    else if (change) store.put(record);
    const first = records.find((each) => isSameSender(each, record));
    return { record, ahead: first === record ? null : first };
  });
}

export const recordsOf = (session) => transact((records) => records.filter((each) => isSameSender(each, session)));

export const remove = (client) => update(client, () => false);

const withdrawals = () => JSON.parse(localStorage.getItem(WITHDRAWN)) ?? [];

/** Resolves as `update` does. The first reason outlasts the record, so that each tab with the command can give it. */
export function withdraw(client, why) {
  if (!whyWithdrawn(client))
    localStorage.setItem(WITHDRAWN, JSON.stringify([...withdrawals(), [client, why]].slice(-WITHDRAWN_MAX)));
  return update(client, (record) => void (record.request.void = true));
}

export const whyWithdrawn = (client) => new Map(withdrawals()).get(client);

export function forgetOtherRuns(run_id) {
  return transact((records, store) => records.forEach((each) => each.run_id === run_id || store.delete(each.place)));
}
