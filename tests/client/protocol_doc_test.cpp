// Holds the test vectors in docs/protocol.md to the code.
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <numeric>
#include <sstream>

#include "protocol/delta.h"
#include "protocol/down.h"
#include "protocol/input_coding.h"
#include "protocol/spectating.h"
#include "protocol/ticket.h"
#include "protocol/unlinked.h"
#include "protocol/up.h"

namespace tw {
namespace {

using Vectors = std::map<std::string, std::string>;

template <std::size_t N>
std::array<std::uint8_t, N> counting_from(std::uint8_t first) {
  std::array<std::uint8_t, N> bytes{};
  std::iota(bytes.begin(), bytes.end(), first);
  return bytes;
}

template <class Header>
Bytes sealed(decltype(Header::link) link, const Secret& key, unsigned number, ByteView payload) {
  Sealer sealer(key);
  Bytes datagram(Header::datagram_bytes(payload.size()));
  for (unsigned sent = 0; sent <= number; ++sent) {
    std::ranges::copy(payload, &datagram[Header::kBytes]);
    Header::seal(link, sealer, datagram);
  }
  return datagram;
}

Bytes inputs_message() {
  Bytes run;
  {
    Writer writer(run);
    Input previous;
    for (const Input& input :
         {Input{{300}, IfLate::kRefuse, {3, {1, 2, 3}}}, Input{{301}, IfLate::kRefuse, {3, {9, 2, 3}}},
          Input{{302}, IfLate::kMove, {3, {9, 2, 3}}}, Input{{305}, IfLate::kRefuse, {}}}) {
      write_input(writer, std::exchange(previous, input), input);
    }
  }
  return encode(up::Message{up::Inputs{true, {2}, {200}, 7, {5}, {130}, 1, run}});
}

Bytes delta() {
  Bytes view(576);
  view[0] = 0xaa;
  view[9] = 0xbb;
  view[10] = 0xcc;
  view[520] = 0xdd;
  Bytes scratch;
  const ByteView written = write_delta(Bytes(view.size()), view, scratch);
  return {written.begin(), written.end()};
}

Bytes frame_message() {
  const Bytes head_delta = delta();
  const Bytes exceptions = encode(down::VerdictException{1, {Fate::kApplied, 3}});
  const down::EventBatch events{{5}, {7}, {{{6}, {298}, MatchEvent::Kind::kGame, 0, {0x4b, 0x4f}}}};
  return encode(
      down::Message{down::Frame{{{2}, {201}, {302}, 2, 1, false, false, 1, head_delta, {299}, 3, {}},
                                {{130}, 2, exceptions, 4, -5, events}}});
}

Vectors computed() {
  const Secret key = counting_from<32>(0);
  const MatchId match{counting_from<16>(0x20)};
  const Address address = Address::from_v4({192, 0, 2, 1}, 7001);
  const Hello hello{match, 3, ConnectionId{0x0807060504030201}, 1, counting_from<16>(0x30)};
  const Welcome welcome{1, 0x0d0c0b0a, counting_from<16>(0x40)};
  const down::Standing standing{{2},   1,    hello.connection,       false, {130}, {300},
                                {299}, 1500, {{Fate::kTooLate, 12}}, {4},   {250}};
  const down::Closed closed{down::Closed::Why::kSaved, EndReason::kEndedByBackend, {3600}, "{}"};
  const ConnectionId pass = watch::Grant{90, {TW_SCOPE_TEAM, 1}, 0x0d0c0b0a}.pass();
  const std::vector sources{RelayId{7}, RelayId{9}};
  const Bytes scene_delta = delta();
  const down::EventBatch events{{5}, {7}, {{{6}, {298}, MatchEvent::Kind::kGame, 0, {0x4b, 0x4f}}}};
  return {
      {"spectator", ticket_to_text({.match = match,
                                    .player = kSpectatorPlayer,
                                    .key = key,
                                    .relays = {{RelayId{7}, "", address}},
                                    .pass = pass,
                                    .sources = sources})},
      {"scout", to_hex(write_hello({match, kScoutPlayer, pass, 0, hello.nonce}, key))},
      {"watch", to_hex(encode(watch::Message{watch::Watch{{148}, {5}, false, sources}}))},
      {"programme", to_hex(encode(down::Message{
                        down::Programme{down::Programme::Status::kLive, 0, 60, 10, 576, sources}}))},
      {"scene", to_hex(encode(down::Message{down::Scene{{300}, false, 3, scene_delta, events}}))},
      {"reckoning", to_hex(encode(down::Message{down::Reckoning{
                        EventNumber{7}, Account{1, {133}, {{1, {Fate::kApplied, 3}}}, {4}, {250}}}}))},
      {"events", to_hex(encode(down::Message{down::Events{false, events}}))},
      {"ticket", ticket_to_text({match, 3, key, 1, 10, 60, 576, 1, 0, {{RelayId{7}, "paris", address}}})},
      {"hello", to_hex(write_hello(hello, key))},
      {"welcome", to_hex(write_welcome(welcome, hello, key))},
      {"up_key", to_hex(up_key(key, hello, welcome))},
      {"down_key", to_hex(down_key(key, hello, welcome))},
      {"inputs", to_hex(inputs_message())},
      {"up", to_hex(sealed<UpHeader>(welcome.handle, up_key(key, hello, welcome), 5, inputs_message()))},
      {"unlinked", to_hex(write_unlinked(hello, inputs_message(), key))},
      {"delta", to_hex(delta())},
      {"frame", to_hex(frame_message())},
      {"down", to_hex(sealed<DownHeader>(hello.tag, down_key(key, hello, welcome), 6, frame_message()))},
      {"standing", to_hex(encode(down::Message{standing}))},
      {"command", to_hex(encode(up::Message{up::Command{{4}, bytes_of("hi")}}))},
      {"route", to_hex(encode(down::Message{down::Route{{2}, 9, RelayId{7}, {{RelayId{7}, address}}}}))},
      {"closed", to_hex(encode(down::Message{closed}))},
  };
}

/// In a `vectors` block, a line that starts with a name starts a value, and indented lines continue it.
Vectors documented() {
  std::ifstream document(PROTOCOL_DOCUMENT);
  Vectors vectors;
  std::string name;
  bool inside = false;
  for (std::string line; std::getline(document, line);) {
    if (line.starts_with("```")) inside = line.starts_with("```vectors");
    if (!inside || line.starts_with("```")) continue;
    std::istringstream words(line);
    if (!line.starts_with(' ')) words >> name;
    for (std::string word; words >> word;) vectors[name] += word;
  }
  return vectors;
}

TEST(ProtocolDocument, HasTheBytesThatTheCodeWrites) {
  Vectors in_document = documented();
  for (const auto& [name, value] : computed()) EXPECT_EQ(in_document[name], value) << name;
  EXPECT_EQ(in_document.size(), computed().size());
}

}  // namespace
}  // namespace tw
