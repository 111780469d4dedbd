/**
 * The `link`, with `ticket` if there is one. A ticket often comes from the page's address, which anyone
 * can write, so it is escaped: otherwise it could add an edge or a standby of its own to the link.
 */
export function withTicket(link, ticket) {
  if (!ticket) return link;
  return `${link}${link.includes("?") ? "&" : "?"}ticket=${encodeURIComponent(ticket.trim())}`;
}

export const isPaid = (link) => /[?&]paid/.test(link);

/** Whether the `link` says that its stream needs a ticket, and has none. */
export const lacksTicket = (link) => isPaid(link) && !/[?&]ticket=/.test(link);

/** The key of a player's method that only the element calls. */
export const RENEW_TICKET = Symbol();
