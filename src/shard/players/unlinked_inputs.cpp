#include "shard/players/unlinked_inputs.h"

#include "protocol/input_run.h"
#include "protocol/ticket.h"
#include "protocol/unlinked.h"

namespace tw {
namespace {

/// A few hundredths of the thread's time. It is not the handshakes' own budget, which the same players need
/// at the same moment.
constexpr Rate kUnlinkedRate{10'000, 400};
constexpr Rate kUnlinkedShare{50, 40};

/// An old recording has none.
bool has_unjudged(const Ledger& ledger, const between::Up& up, const up::Inputs& inputs) {
  if (up.player >= ledger.players().size()) return false;
  const Ledger::Player& entrant = ledger.players()[up.player];
  bool found = false;
  for_each_input(inputs, [&](InputSeq seq, const Input& /*input*/) {
    found = seq >= entrant.next_seq;
    return !found;
  });
  return found && entrant.connection == up.connection;
}

}  // namespace

UnlinkedInputs::UnlinkedInputs(ShardContext& context, MatchTable& matches, Ingress& ingress,
                               std::uint64_t salt)
    : context_(context), matches_(matches), ingress_(ingress), needed_(kUnlinkedRate, kUnlinkedShare, salt) {}

/// As with a Hello, a forgery costs two tries for each secret, and takes nothing from those who need the
/// budget.
void UnlinkedInputs::receive(const Received& datagram) {
  ShardCounters& counters = context_.counters;
  const std::optional<UnlinkedHeader> header = UnlinkedHeader::peek(datagram.bytes);
  if (!header || header->player >= TW_PLAYERS_MAX) return void(++counters.bad_datagrams);
  const LocalMatch* const local = matches_.find(header->match);
  if (local == nullptr || !local->seat) return;
  TicketNumber known = local->seat->pass(header->player).ticket;
  bool is_twin = false;
  for (const Link* const link : local->links) {
    if (link->hello.player != header->player || link->hello.connection != header->connection) continue;
    is_twin |= link->proven;
    known = std::max(known, link->ticket);
  }
  if (is_twin && !twins_.take(kUnlinkedRate, datagram.arrival)) return void(++counters.duplicate_datagrams);

  const Mesh& mesh = context_.mesh();
  // A player can have a new ticket before this seat has learned that its order was committed.
  for (const TicketNumber ticket : {known, static_cast<TicketNumber>(known + 1)}) {
    for (const std::optional<Secret>& secret : {std::optional(mesh.secret), mesh.other_secret}) {
      if (!secret) continue;
      const Secret key = player_key(*secret, header->match, header->player, ticket);
      const std::optional<Bytes> message = open_unlinked(datagram.bytes, key);
      if (!message) continue;
      if (!is_twin && !needed_.take(key, datagram.arrival)) return void(++counters.throttled_datagrams);
      const between::Up up{header->match,      header->player,   ticket,
                           header->connection, Ingress::kNoLink, *message};
      pass_on(*local, up);
      return ingress_.receive_unproven(up, datagram.arrival);
    }
  }
  ++counters.bad_datagrams;
}

/// A client that hears nothing sends standbys no other form, and they may be its only way to the authority.
void UnlinkedInputs::pass_on(const LocalMatch& local, const between::Up& up) {
  const RelayId authority = local.seat->leading_relay();
  if (authority == kNoRelay || context_.egress.is_self(authority, up.match)) return;
  const std::optional<spectate::SeatView> committed = local.seat->committed();
  const std::optional<up::Message> message = decode_hot<up::Message>(up.message);
  const auto* const inputs = message ? std::get_if<up::Inputs>(&*message) : nullptr;
  if (!committed || inputs == nullptr || !has_unjudged(committed->replica.ledger, up, *inputs)) return;
  const bool is_wanted = inputs->primary || !local.seat->is_strained();
  if (is_wanted && context_.egress.admits(authority, up.match, Traffic::kSpare, up.message.size()))
    context_.egress.send(authority, up.match, Traffic::kSpare, up);
}

}  // namespace tw
