#include "recording/format.h"

#include <zstd.h>

#include "base/check.h"

namespace tw::recording {
namespace {

constexpr int kCompressionLevel = 1;

/// RFC 8878, section 3.1.1.1.1.
bool has_checksum(ByteView frame) {
  constexpr std::size_t kDescriptorAt = 4;
  constexpr unsigned kChecksumFlag = 4;
  return frame.size() > kDescriptorAt && (frame[kDescriptorAt] & kChecksumFlag) != 0;
}

}  // namespace

Opening Opening::of(const MatchSpec& spec, const Game& game) {
  return {spec.reference, game.table().name, spec.game,       game.table().tick_rate,
          spec.setup,     spec.player_names, spec.open_places};
}

MatchSpec Opening::spec() const {
  return {.reference = reference,
          .game = game,
          .setup = setup,
          .player_names = player_names,
          .open_places = open_places};
}

void Compressor::Free::operator()(ZSTD_CCtx* context) const {
  ZSTD_freeCCtx(context);
}

Bytes Compressor::operator()(ByteView plain) {
  if (!context_) {
    context_.reset(ZSTD_createCCtx());
    TW_CHECK(context_ != nullptr);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
  }
  Bytes frame(ZSTD_compressBound(plain.size()));
  const std::size_t size =
      ZSTD_compress2(context_.get(), frame.data(), frame.size(), plain.data(), plain.size());
  TW_CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

std::optional<Bytes> decompress(ByteView frame) {
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());  // Errors are huge numbers.
  if (size == 0 || size > kSectionBytesMax || !has_checksum(frame)) return std::nullopt;
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), plain.size(), frame.data(), frame.size()) != size) return std::nullopt;
  return plain;
}

Bytes file_header() {
  return encode(kMagic, kFormatVersion);
}

void append_section(Bytes& file, ByteView frame) {
  auto length = static_cast<std::uint32_t>(frame.size());
  Writer{file}(Fixed<kSectionLengthBytes>(length), Rest{frame});
}

void append_closing(Bytes& file, const MatchResult& result, Position length) {
  const Bytes closing = encode(result);
  append_section(file, Compressor{}(Section{Section::Kind::kClosing, result.match, length, closing}));
}

}  // namespace tw::recording
