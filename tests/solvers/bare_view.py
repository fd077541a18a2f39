"""A view whose `finish` gives a bare number."""

import livesteer


class Bare(livesteer.View):
    def evaluate(self, pieces, args):
        return 1

    def merge(self, partials, args):
        return sum(partials)

    def finish(self, spec, partials, args, whole):
        return sum(partials)
