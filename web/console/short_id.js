// Finds a match by the first digits of its id, which are all that tables show.
import { inspect, status } from "./api.js";
import { address, heading, SHORT_ID_DIGITS, shownMatches, trouble } from "./parts.js";

/** @import { Answer } from "./api.js" */
/** @import { Page } from "./parts.js" */

const RELAYS_ASKED_AT_ONCE = 16;

/**
 * Each relay lists the matches that it leads in order of id, so one question to each is enough.
 * @param {string} start
 * @returns {Promise<Answer<string>>}
 */
async function findRunning(start) {
  const mesh = await status();
  if (mesh.error) return { error: mesh.error };
  const relays = mesh.body.peers.filter((peer) => peer.up);
  let error = {
    code: "no_such_match",
    message: "no relay that is up leads a match whose id starts so, and one that is over needs all 32 digits",
  };
  while (relays.length > 0) {
    const asked = relays.splice(0, RELAYS_ASKED_AT_ONCE);
    const answers = await Promise.all(
      asked.map(({ relay }) => inspect(relay, { after: start.padEnd(32, "0") })),
    );
    const found = answers
      .flatMap(({ body }) => body?.matches ?? [])
      .find(({ match }) => match.startsWith(start));
    if (found) return { body: found.match };
    error = answers.find((answer) => answer.error)?.error ?? error;
  }
  return { error };
}

/** @type {(start: string) => Page} */
export const shortIdPage = (start) => ({
  periodMs: Number.POSITIVE_INFINITY,
  async load() {
    const shown = shownMatches.get(start.slice(0, SHORT_ID_DIGITS));
    const { body, error } = shown?.startsWith(start) ? { body: shown } : await findRunning(start);
    if (error) {
      this.periodMs = error.code === "no_such_match" ? Number.POSITIVE_INFINITY : 2000;
      return [heading(`Match ${start}…`), trouble(error)];
    }
    if (location.hash === address("starting", start)) location.replace(address("match", body));
    return [];
  },
});
