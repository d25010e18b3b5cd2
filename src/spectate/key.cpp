#include "spectate/key.h"

#include "match/state_codec.h"

namespace tw::spectate {

Bytes Key::pack(const MatchSpec& spec, const Replica& replica, const std::vector<Ledger::Event>& earlier) {
  Bytes teams(spec.setup.players.size());
  std::ranges::transform(spec.setup.players, teams.begin(), &GameSetup::Player::team);
  const ByteView state = replica.state.state().value();
  Bytes zeros;
  StateCodec codec;
  ByteView frame =
      codec.pack(encode(spec.game, teams, replica.ledger, earlier, replica.state.primer()), zeros, state);
  return encode(state.size(), Rest{frame});
}

std::optional<Key> Key::unpack(ByteView packed) {
  Reader outer(packed);
  const auto state_bytes = outer.read<std::size_t>();
  if (state_bytes > TW_STATE_BYTES_MAX) return std::nullopt;
  StateCodec codec;
  const auto contents = codec.unpack(outer.rest(), state_bytes);
  if (!contents) return std::nullopt;
  Bytes state(state_bytes);
  contents->delta.apply(state);
  Key key;
  Reader header(contents->header);
  std::vector<Ledger::Event> earlier;
  header(key.game, key.teams, key.replica.ledger, earlier);
  key.replica.state = {std::move(state), header.read<Primer>()};
  if (!header.ok()) return std::nullopt;
  key.replica.ledger.recall(earlier);
  return key;
}

}  // namespace tw::spectate
