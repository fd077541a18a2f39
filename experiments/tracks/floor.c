/* Reads one byte of each of these cache lines, and does nothing else. */
long touch(const char **lines, long count) {
    long sum = 0;
    for (long at = 0; at < count; at++) {
        __builtin_prefetch(lines[at + 96 < count ? at + 96 : at]);
        sum += *lines[at];
    }
    return sum;
}
