// Saves standard input by a generated client, twice, and prints what it reads back of each, in base64.
import { readFileSync } from "node:fs";
import { Configuration, DefaultApi } from "./sdk/index";

async function main(basePath: string, stream: string): Promise<void> {
  const api = new DefaultApi(new Configuration({ basePath }));
  const value = readFileSync(0);
  await api.appendToStream({ stream, body: new Blob([value]) });
  await api.append({ append: { entries: [{ stream, valueBase64: value.toString("base64") }] } });
  for (const entry of (await api.read({ stream: [stream], linearizable: true })).entries) {
    console.log(entry.valueBase64 ?? Buffer.from(entry.value ?? "").toString("base64"));
  }
}

void main(process.argv[2] ?? "", process.argv[3] ?? "");
