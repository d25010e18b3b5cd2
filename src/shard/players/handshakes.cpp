#include "shard/players/handshakes.h"

#include "base/loopback.h"
#include "protocol/doubted_hello.h"
#include "protocol/ticket.h"
#include "shard/players/ways_in.h"

namespace tw {
namespace {

/// About a tenth of the thread's time.
constexpr Rate kHandshakeRate{10'000, 400};
/// Of one ticket's handshakes, and of the searches that one address causes.
constexpr Rate kOwnShare{20, 40};
/// Of searches through all of a player's tickets: again about a tenth of the thread's time.
constexpr Rate kSearchRate{1'000, 200};

/// The ticket may be from either side of a rotation of the mesh's secret.
std::optional<Secret> key_proving(const Hello& hello, ByteView datagram, const Mesh& mesh,
                                  TicketNumber ticket) {
  for (const std::optional<Secret>& secret : {std::optional(mesh.secret), mesh.other_secret}) {
    if (!secret) continue;
    const Secret key = player_key(*secret, hello.match, hello.player, ticket);
    if (hello_is_authentic(datagram, key)) return key;
  }
  return std::nullopt;
}

}  // namespace

Handshakes::Handshakes(ShardContext& context, MatchTable& matches, const Moment& moment, std::uint64_t salt)
    : context_(context),
      matches_(matches),
      moment_(moment),
      handshakes_(kHandshakeRate, kOwnShare, salt),
      searches_(kSearchRate, kOwnShare, salt) {}

/// Each client of a gateway has a port of its own. Ours may reach us by loopback.
bool Handshakes::may_search(const Address& from, Instant now) {
  const auto is_its_gateway = [&](const Relay& relay) {
    return !relay.gateway.empty() &&
           (relay.address.ip == from.ip || relay.trunk_address.ip == from.ip || is_loopback(from));
  };
  const bool shared = std::ranges::any_of(context_.mesh().listed(), is_its_gateway);
  return shared ? searches_.take(encode(from.ip, from.port), now) : searches_.take(from.ip, now);
}

/// A Hello does not say which ticket it is from. Forgeries can use up the search, but the first ticket and,
/// where the match has a seat, the newest are always tried.
std::optional<Handshakes::Proof> Handshakes::prove(const Hello& hello, ByteView datagram, const Address& from,
                                                   bool is_doubted, Instant now) {
  const auto attempt = [&](TicketNumber ticket) {
    const std::optional<Secret> key = key_proving(hello, datagram, context_.mesh(), ticket);
    return key ? std::optional(Proof{*key, ticket}) : std::nullopt;
  };
  std::optional<Proof> proof = attempt(0);
  if (proof || hello.player >= TW_PLAYERS_MAX) return proof;
  if (const LocalMatch* const local = matches_.find(hello.match); local != nullptr && local->seat) {
    if (const TicketNumber newest = local->seat->pass(hello.player).ticket; newest != 0)
      proof = attempt(newest);
  }
  if (proof || !(is_doubted ? searches_.take_beyond(now) : may_search(from, now))) return proof;
  for (TicketNumber ticket = 1; !proof && ticket < kTicketsPerPlayerMax; ++ticket) proof = attempt(ticket);
  return proof;
}

void Handshakes::receive_hello(ByteView datagram, const Address& from, Instant arrival) {
  ShardCounters& counters = context_.counters;
  const bool is_doubted = take_doubt_off(datagram);
  const std::optional<Hello> hello = peek_hello(datagram);
  const std::optional<Proof> proof =
      hello ? prove(*hello, datagram, from, is_doubted, arrival) : std::nullopt;
  if (!proof) return void(++counters.bad_datagrams);
  if (!handshakes_.take(proof->key, arrival)) return void(++counters.throttled_datagrams);
  if (hello->player == kPingPlayer) return context_.egress.links.pong(*hello, proof->key, from);
  if (hello->player >= TW_PLAYERS_MAX) return void(++counters.bad_datagrams);

  LocalMatch* const local = matches_.find_or_add(hello->match);
  if (local == nullptr) return void(++counters.throttled_datagrams);
  // The client's time to answer runs from the Welcome, however long the Hello lay unread.
  context_.egress.links.welcome(*hello, proof->key, proof->ticket, from, local, local->links, moment_.now);
  matches_.remove_if_empty(*local);
}

void Handshakes::sweep(Instant heard_until) {
  if (heard_until - context_.awake_since < kLinkFresh) return;
  while (Link* const link = context_.egress.links.next_idle(heard_until)) {
    LocalMatch& local = *link->local;
    context_.egress.links.close(*link, local.links);
    matches_.remove_if_empty(local);
  }
}

}  // namespace tw
