#include "spectate/turnstile.h"

#include "protocol/ticket.h"

namespace tw::spectate {
namespace {

/// Four times what a client sends.
constexpr Rate kLinkRate{20, 20};

}  // namespace

void Turnstile::put(ByteView datagram, const Address& from, Instant arrival) {
  std::deque<Waiting>& queue = UpHeader::peek(datagram) ? ups_ : hellos_;
  if (datagram.size() > kDatagramBytes || queue.size() == kWaitingMax) return void(++figures_.dropped);
  std::ranges::copy(datagram, queue.emplace_back(Waiting{from, arrival, datagram.size()}).bytes.begin());
}

bool Turnstile::greet(bool admitting) {
  if (hellos_.empty()) return false;
  greet(hellos_.front(), admitting && link_count_ < kLinksMax);
  hellos_.pop_front();
  return true;
}

void Turnstile::greet(Waiting& waiting, bool admitting) {
  const std::optional<Hello> hello = peek_hello(waiting.datagram());
  const Mesh& mesh = *venue_.view().mesh;
  for (const std::optional<Secret>& secret : {std::optional(mesh.secret), mesh.other_secret}) {
    if (!hello || !secret || !admitting) continue;
    const Secret key = watch::spectator_key(*secret, hello->match, hello->connection);
    if (!hello_is_authentic(waiting.datagram(), key)) continue;
    if (hello->player == kScoutPlayer) return links.pong(*hello, key, waiting.from);

    std::vector<Link*>& own = tickets_[{hello->match, hello->connection}];
    link_count_ -= own.size();
    links.welcome(*hello, key, 0, waiting.from, nullptr, own, waiting.arrival);
    link_count_ += own.size();
    return;
  }
  ++figures_.dropped;
}

std::optional<Turnstile::Call> Turnstile::take_call() {
  Waiting waiting = ups_.front();
  ups_.pop_front();
  const UpHeader header = *UpHeader::peek(waiting.datagram());
  Link* const link = links.find(header.link);
  const bool newest = link != nullptr && header.number >= link->opener.end();
  const std::optional<ByteView> payload =
      newest ? link->opener.open(header.number, waiting.datagram(), UpHeader::kBytes) : std::nullopt;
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
  return Call{*link, std::get<watch::Watch>(*std::move(message))};
}

void Turnstile::sweep(Instant now) {
  while (Link* const link = links.next_idle(now)) {
    const auto ticket = tickets_.find({link->hello.match, link->hello.connection});
    links.close(*link, ticket->second);
    --link_count_;
    if (ticket->second.empty()) tickets_.erase(ticket);
    if (link_count_ % 32 == 0) return;  // A crowd that left together is closed over several turns.
  }
}

}  // namespace tw::spectate
