#include "match/state_codec.h"

#include <zstd.h>

#include <array>
#include <bit>

#include "base/check.h"
#include "base/wire.h"

namespace tw {
namespace {

using Word = std::uint32_t;
using Mask = std::uint16_t;
constexpr std::size_t kCodedLineBytes = 64;
using Line = std::array<Word, kCodedLineBytes / sizeof(Word)>;

constexpr int kCompressionLevel = 1;
/// More than the fullest ledger takes.
constexpr std::size_t kHeaderBytesMax = 8 << 20;

/// A state's last line may be short.
Line load(ByteView state, std::size_t at) {
  Line line{};
  if (at + kCodedLineBytes <= state.size()) [[likely]] {
    std::memcpy(line.data(), &state[at], kCodedLineBytes);
  } else {
    std::memcpy(line.data(), &state[at], state.size() - at);
  }
  return line;
}

void store(const Line& line, ByteSpan state, std::size_t at) {
  std::memcpy(&state[at], line.data(), std::min(kCodedLineBytes, state.size() - at));
}

/// Calls `visit` with the offset and mask of each line that differs. False if the list is malformed.
bool for_each_line(ByteView lines, std::size_t state_bytes, const auto& visit) {
  Reader reader(lines);
  for (std::size_t at = 0; !reader.empty(); at += kCodedLineBytes) {
    Mask mask = 0;
    at += reader.read<std::uint32_t>() * kCodedLineBytes;
    reader(Fixed<sizeof mask>(mask));
    if (!reader.ok() || at >= state_bytes) return false;
    visit(at, mask);
  }
  return true;
}

/// Buffers only grow, since growing one again would clear it.
std::uint8_t* room(Bytes& buffer, std::size_t size) {
  if (buffer.size() < size) buffer.resize(size);
  return buffer.data();
}

}  // namespace

void StateDelta::apply(ByteSpan state) const {
  const std::uint8_t* next = words.data();
  for_each_line(lines, state.size(), [&](std::size_t at, Mask mask) {
    Line line = load(state, at);
    for (; mask != 0; mask &= mask - 1, next += sizeof(Word)) {
      Word word = 0;
      std::memcpy(&word, next, sizeof word);
      line[std::countr_zero(mask)] ^= word;
    }
    store(line, state, at);
  });
}

void StateCodec::Free::operator()(ZSTD_CCtx* context) const {
  ZSTD_freeCCtx(context);
}

void StateCodec::Free::operator()(ZSTD_DCtx* context) const {
  ZSTD_freeDCtx(context);
}

ByteView StateCodec::pack(ByteView header, Bytes& base, ByteView state) {
  base.resize(state.size());
  plain_.clear();
  lines_.clear();
  std::uint32_t word_bytes = 0;
  {
    Writer words(plain_);
    Writer lines(lines_);
    std::uint32_t skipped = 0;
    for (std::size_t at = 0; at < state.size(); at += kCodedLineBytes) {
      const Line now = load(state, at);
      Line change = load(base, at);
      Word any = 0;
      for (std::size_t word = 0; word < change.size(); ++word) any |= change[word] ^= now[word];
      if (any == 0) {
        ++skipped;
        continue;
      }
      Mask mask = 0;
      std::size_t count = 0;
      for (std::size_t word = 0; word < change.size(); ++word) {
        const unsigned differs = (change[count] = change[word]) != 0 ? 1 : 0;
        mask = static_cast<Mask>(mask | differs << word);
        count += differs;
      }
      lines(std::exchange(skipped, 0), Fixed<sizeof mask>(mask));
      words.raw({reinterpret_cast<const std::uint8_t*>(change.data()), count * sizeof(Word)});
      store(now, base, at);
    }
    word_bytes = static_cast<std::uint32_t>(words.size());
  }
  Writer{plain_}(lines_, header, Fixed<sizeof word_bytes>(word_bytes));

  if (!compressor_) compressor_.reset(ZSTD_createCCtx());
  const std::size_t bound = ZSTD_compressBound(plain_.size());
  const std::size_t size = ZSTD_compressCCtx(compressor_.get(), room(frame_, bound), bound, plain_.data(),
                                             plain_.size(), kCompressionLevel);
  TW_CHECK(ZSTD_isError(size) == 0);
  return {frame_.data(), size};
}

std::optional<StateCodec::Contents> StateCodec::unpack(ByteView frame, std::size_t state_bytes) {
  std::uint32_t word_bytes = 0;
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Errors are huge numbers.
  if (size < sizeof word_bytes || size > 2 * state_bytes + kHeaderBytesMax) return std::nullopt;
  if (!decompressor_) decompressor_.reset(ZSTD_createDCtx());
  if (ZSTD_decompressDCtx(decompressor_.get(), room(plain_, size), size, frame.data(), frame.size()) != size)
    return std::nullopt;

  std::memcpy(&word_bytes, &plain_[size - sizeof word_bytes], sizeof word_bytes);
  Reader reader({plain_.data(), size - sizeof word_bytes});
  Contents contents{.delta = {.words = reader.raw(word_bytes)}};
  reader(contents.delta.lines, contents.header);
  std::size_t word_count = 0;
  const bool fits = for_each_line(contents.delta.lines, state_bytes,
                                  [&](std::size_t /*at*/, Mask mask) { word_count += std::popcount(mask); });
  if (!reader.ok() || !fits || word_count * sizeof(Word) != word_bytes) return std::nullopt;
  return contents;
}

}  // namespace tw
