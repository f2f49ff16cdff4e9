// The client of Tideline, for Node.js. See docs/clients.md.

export { type AppendOptions, Client, type Handler, type JobOptions } from "./client.js";
export type { Settings } from "./cluster.js";
export { ConditionFailed, Refused, TidelineError, Unknown } from "./errors.js";
export type { Data, Entry, NewRecord, Query, Receipt, Removal } from "./model.js";
export type { Producer } from "./producer.js";
