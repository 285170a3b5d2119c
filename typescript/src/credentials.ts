import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { createSecureContext, rootCertificates, type SecureContext } from "node:tls";

export interface CredentialOptions {
  /** The access token. The default is `RELAYMEM_TOKEN`. */
  token?: string;
  /** A file that holds the token, and is read again when a node refuses it. The default is `RELAYMEM_TOKEN_FILE`. */
  tokenFile?: string;
  /** Turns on TLS, and trusts this authority in addition to Node's. The default is `RELAYMEM_CA_FILE`. */
  caFile?: string;
}

/** What all connections of a client share. Options take precedence over the environment. */
export class Credentials {
  readonly tlsContext?: SecureContext;
  readonly #tokenFile?: string;
  #token?: string;

  constructor(options: CredentialOptions) {
    const tokenFile = options.token ? undefined : options.tokenFile || process.env.RELAYMEM_TOKEN_FILE;
    this.#tokenFile = tokenFile ? resolve(tokenFile) : undefined;
    this.#token = checkToken(tokenFile ? readFileSync(tokenFile, "utf8") : options.token || process.env.RELAYMEM_TOKEN);
    const caFile = options.caFile || process.env.RELAYMEM_CA_FILE;
    this.tlsContext = caFile
      ? createSecureContext({ ca: [...readCertificates(caFile), ...rootCertificates] })
      : undefined;
  }

  getToken(): string | undefined {
    return this.#token;
  }

  /** Keeps the last token if the file is now missing, empty or invalid. */
  reloadToken(): void {
    try {
      this.#token = (this.#tokenFile && checkToken(readFileSync(this.#tokenFile, "utf8"))) || this.#token;
    } catch {
      // The node's refusal of the last token is the error to report.
    }
  }
}

function checkToken(text: string | undefined): string | undefined {
  const token = text?.trim();
  if (token && !/^[!-~]+$/.test(token)) {
    throw new TypeError("the token must be printable ASCII without spaces");
  }
  return token;
}

function readCertificates(caFile: string): string[] {
  const certificates = readFileSync(caFile, "latin1").match(
    /-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----/gs,
  );
  if (!certificates) {
    throw new TypeError(`caFile ${caFile} must hold PEM certificates in UTF-8`);
  }
  return certificates;
}
