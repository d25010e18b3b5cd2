// Finds a match by the first digits of its id, which are all that tables show.
import { inspect, status } from "./api.js";
import { address, heading, SHORT_ID_DIGITS, shownMatches, trouble } from "./parts.js";

/** @import { Page } from "./parts.js" */

const RELAYS_ASKED_AT_ONCE = 16;

/** Each relay lists the matches that it leads in order of id, so one question to each is enough. @param {string} start */
async function findRunning(start) {
  const relays = (await status()).body?.peers.filter((peer) => peer.up) ?? [];
  while (relays.length > 0) {
    const asked = relays.splice(0, RELAYS_ASKED_AT_ONCE);
    const answers = await Promise.all(
      asked.map(({ relay }) => inspect(relay, { after: start.padEnd(32, "0") })),
    );
    const found = answers
      .flatMap(({ body }) => body?.matches ?? [])
      .find(({ match }) => match.startsWith(start));
    if (found) return found.match;
  }
}

/** @type {(start: string) => Page} */
export const shortIdPage = (start) => ({
  periodMs: Number.POSITIVE_INFINITY,
  async load() {
    const shown = shownMatches.get(start.slice(0, SHORT_ID_DIGITS));
    const match = shown?.startsWith(start) ? shown : await findRunning(start);
    if (match) {
      if (location.hash === address("starting", start)) location.replace(address("match", match));
      return [];
    }
    const message = "no running match has an id that starts so, and one that is over needs all 32 digits";
    return [heading(`Match ${start}…`), trouble({ code: "no_such_match", message })];
  },
});
