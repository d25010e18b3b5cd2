#include "spectate/spectator_links.h"

#include "protocol/ticket.h"

namespace tw::spectate {
namespace {

/// A client sends five Watches a second, and up to 14 Receipts.
constexpr Rate kLinkRate{20, 20};
/// Beyond this, a sender and the few that share its bucket get only a corner of a queue.
constexpr Rate kSenderRate{200, 50};
constexpr std::size_t kUpNameBytes = 1 + sizeof(Welcome::handle);
constexpr std::size_t kHelloNameBytes = 1 + sizeof(MatchId) + sizeof(PlayerIndex) + sizeof(ConnectionId);

}  // namespace

SpectatorLinks::SpectatorLinks(const Secret& seed, Outlet& outlet, Host& host, Figures& figures)
    : links(seed, outlet, Links::kSpectatorBit),
      host_(host),
      figures_(figures),
      senders_(kSenderRate, Random(derive(seed, "senders"))()) {}

void SpectatorLinks::put(ByteView datagram, const Address& from, Instant arrival) {
  const bool is_up = UpHeader::peek(datagram).has_value();
  std::deque<Waiting>& queue = is_up ? ups_ : hellos_;
  // A link is named by its handle, and a ticket by its match and its grant.
  const ByteView sender = datagram.first(std::min(datagram.size(), is_up ? kUpNameBytes : kHelloNameBytes));
  const std::size_t room = senders_.take(sender, arrival) ? kWaitingMax : kWaitingMax / 8;
  if (datagram.size() > kDatagramBytes || queue.size() >= room) return void(++figures_.dropped);
  std::ranges::copy(datagram, queue.emplace_back(Waiting{from, arrival, datagram.size()}).bytes.begin());
}

bool SpectatorLinks::greet(bool admitting) {
  if (hellos_.empty()) return false;
  greet(hellos_.front(), admitting && link_count_ < kLinksMax);
  hellos_.pop_front();
  return true;
}

void SpectatorLinks::greet(Waiting& waiting, bool admitting) {
  const std::optional<Hello> hello = peek_hello(waiting.datagram());
  const Mesh& mesh = *host_.view().mesh;
  for (const std::optional<Secret>& secret : {std::optional(mesh.secret), mesh.other_secret}) {
    if (!hello || !secret || !admitting) continue;
    const Secret key = watch::spectator_key(*secret, hello->match, hello->connection);
    if (!hello_is_authentic(waiting.datagram(), key)) continue;
    if (hello->player == kScoutPlayer) {
      if (!turned_away_.contains({hello->match, hello->connection})) links.pong(*hello, key, waiting.from);
      return;
    }

    std::vector<Link*>& own = tickets_[{hello->match, hello->connection}];
    link_count_ -= own.size();
    links.welcome(*hello, key, 0, waiting.from, nullptr, own, waiting.arrival);
    link_count_ += own.size();
    return;
  }
  ++figures_.dropped;
}

std::optional<SpectatorLinks::Call> SpectatorLinks::take_call() {
  Waiting waiting = ups_.front();
  ups_.pop_front();
  const UpHeader header = *UpHeader::peek(waiting.datagram());
  Link* const link = links.find(header.link);
  const bool newest = link != nullptr && header.number >= link->opened.end();
  const std::optional<ByteView> payload =
      newest ? link->open(header.number, waiting.datagram()) : std::nullopt;
  std::optional<watch::Message> message = payload ? decode<watch::Message>(*payload) : std::nullopt;
  if (!message || !link->datagrams.take(kLinkRate, waiting.arrival)) {
    ++figures_.dropped;
    return std::nullopt;
  }

  link->heard = waiting.arrival;
  link->proven = true;
  if (const auto* const response = std::get_if<up::Response>(&*message)) {
    Links::respond(*link, response->token);
    return std::nullopt;
  }
  if (waiting.from != link->address) links.challenge(*link, waiting.from, waiting.size, waiting.arrival);
  return Call{*link, *std::move(message)};
}

void SpectatorLinks::sweep(Instant now) {
  while (Link* const link = links.next_idle(now)) {
    const auto ticket = tickets_.find({link->hello.match, link->hello.connection});
    links.close(*link, ticket->second);
    --link_count_;
    if (ticket->second.empty()) {
      turned_away_.erase(ticket->first);
      tickets_.erase(ticket);
    }
    if (link_count_ % 32 == 0) return;  // A crowd that left together is closed over several turns.
  }
}

}  // namespace tw::spectate
