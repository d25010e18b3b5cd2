#include "control/joining/envelope.h"

#include <fmt/format.h>

#include "base/check.h"
#include "control/messages.h"
#include "protocol/link.h"

namespace tw::joining {
namespace {

/// No version of the players' or the trunks' protocol begins a datagram with this.
constexpr std::uint8_t kEnvelopeMark = 0x0f;

struct EnvelopeHeader {
  static constexpr std::size_t kBytes = 11;

  std::uint64_t question = 0;
  std::uint8_t mark = kEnvelopeMark;
  std::uint8_t trunk_version = kTrunkVersion;
  std::uint8_t message_version = control::kMessageVersion;

  [[nodiscard]] bool is_of_our_release() const {
    return trunk_version == kTrunkVersion && message_version == control::kMessageVersion;
  }
  [[nodiscard]] std::string why_bounced() const {
    if (is_of_our_release()) return "the secret is not that of its mesh";
    return fmt::format(
        "it runs another release, which speaks version {}.{} between relays, and this one speaks {}.{}",
        trunk_version, message_version, kTrunkVersion, control::kMessageVersion);
  }

  void fields(auto& io) { io(mark, trunk_version, message_version, Fixed<8>(question)); }
};

using Salt = std::array<std::uint8_t, 16>;

constexpr std::size_t kClearBytes = EnvelopeHeader::kBytes + sizeof(Salt);
constexpr std::size_t kEnclosedBytesMax = kDatagramBytesMax - kClearBytes - Piece::kOverheadBytes - kTagBytes;
static_assert(kMessageBytesMax <= kEnclosedBytesMax * Piece::kCountMax);

CipherKey envelope_key(const Secret& secret, const Salt& salt) {
  return CipherKey(derive(secret, "joining", salt));
}

}  // namespace

bool is_envelope(ByteView datagram) {
  return datagram.size() >= EnvelopeHeader::kBytes && datagram[0] == kEnvelopeMark;
}

void post(const Envelope& envelope, const Address& to, Random& random, Outlet& outlet, std::uint32_t number) {
  if (to.is_wildcard()) return;  // A name that has not resolved.
  const Bytes message = encode(envelope.message);
  TW_CHECK(message.size() <= kMessageBytesMax);
  const auto send = [&](const Piece& piece) {
    Salt salt{};
    random.fill(salt);
    const Bytes contents = encode(EnvelopeHeader{envelope.question}, salt, piece);
    const ByteSpan datagram = outlet.datagram(to, contents.size() + kTagBytes, kNever);
    copy_bytes(contents, datagram.data());
    envelope_key(envelope.secret, salt).seal(0, datagram, kClearBytes);
  };
  for_each_piece(number, message, send, kEnclosedBytesMax);
}

void bounce(const Unopened& unopened, const Address& to, Outlet& outlet,
            const std::optional<Secret>& retirement) {
  static_assert(sizeof(Secret) <= sizeof(Salt) + kTagBytes, "a bounce is shorter than what it answers");
  const EnvelopeHeader header{unopened.question};
  const Bytes bytes = retirement && unopened.of_our_release ? encode(header, *retirement) : encode(header);
  copy_bytes(bytes, outlet.datagram(to, bytes.size(), kNever).data());
}

EnvelopeReader::Outcome EnvelopeReader::read(ByteView datagram, const Secret& secret,
                                             const std::optional<Secret>& other_secret) {
  if (!is_envelope(datagram)) return {};
  Reader reader(datagram);
  const auto header = reader.read<EnvelopeHeader>();
  if (reader.empty()) return Bounce{header.question, header.why_bounced()};
  if (reader.rest().size() == sizeof(Secret))
    return Bounce{header.question, header.why_bounced(), reader.read<Secret>()};
  const auto salt = reader.read<Salt>();
  if (reader.rest().size() <= kTagBytes) return {};

  for (const std::optional<Secret>& candidate : {std::optional(secret), other_secret}) {
    if (!candidate || !header.is_of_our_release()) continue;
    Bytes opened(datagram.begin(), datagram.end());  // A wrong key ruins what it decrypts.
    if (!envelope_key(*candidate, salt).open(0, opened, kClearBytes)) continue;
    std::optional<Message> message =
        assemble(header.question, ByteView{opened}.first(opened.size() - kTagBytes).subspan(kClearBytes));
    if (!message) return {};
    return Envelope{header.question, *candidate, *std::move(message)};
  }
  return Unopened{header.question, header.is_of_our_release()};
}

std::optional<Message> EnvelopeReader::assemble(std::uint64_t question, ByteView payload) {
  const std::optional<Piece> piece = decode<Piece>(payload);
  if (!piece) return std::nullopt;
  if (piece->count == 1) return decode<Message>(piece->bytes);
  if (std::exchange(question_, question) != question) assembler_ = {};
  const std::optional<ByteView> whole = assembler_.add(*piece);
  return whole ? decode<Message>(*whole) : std::nullopt;
}

}  // namespace tw::joining
