/** The package installs outside the checkout, and the documented examples compile and run there. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { ADDRESS, startModelEndpoint } from "./support.mjs";

const PROJECT_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
const README = readFileSync(join(PROJECT_DIRECTORY, "typescript/README.md"), "utf8");
const EXAMPLES = [...README.matchAll(/```ts\n(.*?)```\s+```text\n(.*?)```/gs)];

async function runCommand(cwd, command, ...commandArguments) {
  const env = { ...process.env, MEM0_TELEMETRY: "false", MEM0_DIR: cwd, npm_config_prefer_offline: "true" };
  Object.assign(env, { npm_config_audit: "false", npm_config_update_notifier: "false" });
  const result = await promisify(execFile)(command, commandArguments, { cwd, env }).catch((error) =>
    assert.fail(error.message + error.stdout),
  );
  return result.stdout;
}

async function packFile(directory) {
  await runCommand(PROJECT_DIRECTORY, "npm", "pack", "--pack-destination", directory);
  return join(directory, "relaymem-0.1.0.tgz");
}

/** The checkout itself may have uncommitted changes, or be a source archive. */
async function createRepository(directory) {
  const description = "server/src/main/resources/io/relaymem/server/http/openapi.json";
  for (const path of ["package.json", "package-lock.json", ".gitignore", "typescript", description]) {
    cpSync(join(PROJECT_DIRECTORY, path), join(directory, path), { recursive: true });
  }
  for (const command of [
    "init",
    "add .",
    "-c user.name=test -c user.email=test@example.com commit --no-gpg-sign -m test",
  ]) {
    await runCommand(directory, "git", ...command.split(" "));
  }
  return `git+file://${directory}`;
}

for (const createSource of [packFile, createRepository]) {
  test(`the examples run after an installation from ${createSource.name}`, async (context) => {
    const directory = mkdtempSync(join(tmpdir(), "relaymem-"));
    context.after(() => rmSync(directory, { recursive: true }));
    const [source, application] = ["source", "application"].map((name) => join(directory, name));
    mkdirSync(source);
    mkdirSync(application);
    writeFileSync(join(application, "package.json"), '{"type":"module"}');
    await runCommand(application, "npm", "install", await createSource(source));
    for (const name of ["mem0ai", "@types"]) {
      symlinkSync(join(PROJECT_DIRECTORY, "node_modules", name), join(application, "node_modules", name));
    }
    const modelUrl = await startModelEndpoint(context);
    const files = EXAMPLES.map(([, example], index) => {
      const program = example.replace("127.0.0.1:7411", ADDRESS).replace("http://127.0.0.1:11434/v1", modelUrl);
      writeFileSync(join(application, `example${index}.ts`), program);
      return `example${index}.ts`;
    });

    const compilerOptions = ["--strict", "--skipLibCheck", "--module", "nodenext", "--types", "node"];
    await runCommand(application, join(PROJECT_DIRECTORY, "node_modules/.bin/tsc"), ...compilerOptions, ...files);

    assert.equal(EXAMPLES.length, 2);
    for (const [index, [, , expectedOutput]] of EXAMPLES.entries()) {
      assert.equal(await runCommand(application, "node", `example${index}.js`), expectedOutput);
    }
  });
}
