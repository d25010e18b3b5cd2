// What a backend is told of its order, given what the match's authority or its result says.
#pragma once

#include "control/context.h"
#include "control/results/receipt_pages.h"

namespace tw::control {

Reply reply_to(const BackendOrder& order, const MatchId& match, const report::Obeyed& obeyed,
               const MeshView& view);

/// The match is over, and the order may have been applied or refused before that.
Reply reply_to(const BackendOrder& order, const MatchResult& result, const ReceiptSearch& search);

}  // namespace tw::control
