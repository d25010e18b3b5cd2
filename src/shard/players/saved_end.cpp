#include "shard/players/saved_end.h"
#include "protocol/down.h"

namespace tw {
namespace {

void tell(Links& links, Link& link, const down::Message& message) {
  links.send(link, encode(message));
}

}  // namespace

void SavedEnd::tell_reckoning(Links& links, Link& link) const {
  if (revokes(link)) return tell(links, link, down::Standing{.left = true});
  tell(links, link, down::Reckoning::of(result_.settlement, link.hello.player));
}

void SavedEnd::answer(Links& links, Link& link, const up::Message& message, bool deserted,
                      Instant now) const {
  const auto* const inputs = std::get_if<up::Inputs>(&message);
  if (inputs == nullptr && !std::holds_alternative<up::Join>(message)) return;
  const down::EndMark mark(result_.settlement.event_count);
  if (inputs != nullptr && !mark.is_acknowledged_by(inputs->next_event) && !revokes(link)) {
    // A client that prefers another path may be getting its events there.
    const bool gone = deserted && inputs->primary && now >= served_until_ + down::Closed::kLastFrameWait;
    return tell(links, link, mark.message(gone));
  }
  if (now < link.told_saved_at + down::Closed::kPeriod) return;
  link.told_saved_at = now;
  tell_reckoning(links, link);
  if (revokes(link)) return;
  tell(links, link,
       down::Closed{result_.why, result_.reason, result_.final_tick,
                    result_.tickets_in_doubt ? "" : result_.outcome});
}

}  // namespace tw
