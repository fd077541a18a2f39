/* A run that nobody steers, which needs no Python. shim.c includes this file.
 *
 * Such a run only reduces, holds its parameters, and saves them. Each value is kept as the TOML text that declared it.
 * Only a plain reading of one is answered here. Anything else, such as a polygon or a mistake, is left to the bridge,
 * which is then started on that rank alone. See journal/unsteered-solvers.md.
 */
#define SAVED_MARK "livesteer unsteered 1" /* as in unsteered.py, which describes the checkpoint */

static struct value {
    struct value *next;
    char *owner, *name, *declaration, *text; /* `text` is empty if the parameter has no value */
    bool is_declared;                        /* false while only the checkpoint has named it */
    bool is_in_python;                       /* the bridge has this text */
} *own_values;

static struct { bool is_on; livesteer_comm comm; int64_t step; char *saved; } unsteered;

static void *kept(void *memory) {
    if (!memory) fputs("livesteer: out of memory\n", stderr), exit(EXIT_FAILURE);
    return memory;
}

/* Numbers are read and written whatever the solver's locale, rounding and traps are. */
struct habits { fenv_t floats; locale_t locale; };

static struct habits put_aside(void) {
    static locale_t plain;
    struct habits solvers = {.locale = uselocale(plain = plain ? plain : newlocale(LC_ALL_MASK, "C", 0))};
    fegetenv(&solvers.floats);
    fesetenv(FE_DFL_ENV);
    return solvers;
}

static void take_up(struct habits solvers) { uselocale(solvers.locale), fesetenv(&solvers.floats); }

/* A copy of the text up to the next `stop` outside quotes and brackets, without spaces round it. `*at` passes that. */
static char *next_part(const char **at, char stop) {
    const char *start = *at + strspn(*at, " \t\n"), *end = start;
    char quote[4] = ""; /* which ends the present text */
    for (int depth = 0; *end && (depth || *quote || *end != stop); end++)
        if (*quote == '"' && *end == '\\' && end[1]) end++;
        else if (*quote && !strncmp(end, quote, strlen(quote))) end += strlen(quote) - 1, memset(quote, 0, 3);
        else if (!*quote && strchr("'\"", *end)) memset(quote, *end, end[1] == *end && end[2] == *end ? 3 : 1), end += strlen(quote) - 1;
        else if (!*quote) depth += !!strchr("[{", *end) - !!strchr("]}", *end);
    *at = end + !!*end;
    while (end > start && strchr(" \t\n", end[-1])) end--;
    return kept(strndup(start, (size_t)(end - start)));
}

static char *unwrapped(char *text, const char *openers) {
    size_t length = strlen(text);
    if (length > 1 && strchr(openers, *text)) memmove(text, text + 1, length - 2), text[length - 2] = 0;
    return text;
}

/* A declaration is a table, or just its default. */
static char *default_in(const char *declaration) {
    if (*declaration != '{') return kept(strdup(declaration));
    char *table = unwrapped(kept(strdup(declaration)), "{"), *found = NULL;
    for (const char *at = table; *at && !found;) {
        char *key = unwrapped(next_part(&at, '='), "'\""), *text = next_part(&at, ',');
        strcmp(key, "default") ? free(text) : (void)(found = text);
        free(key);
    }
    free(table);
    return found ? found : kept(strdup(""));
}

static struct value *value_named(const char *owner, const char *name, bool makes) {
    struct value **link = &own_values;
    if (!owner || !name) return NULL;
    while (*link && (strcmp((*link)->owner, owner) || strcmp((*link)->name, name))) link = &(*link)->next;
    if (!makes) return *link && (*link)->is_declared ? *link : NULL;
    if (!*link) *link = kept(calloc(1, sizeof **link)), (*link)->owner = kept(strdup(owner)), (*link)->name = kept(strdup(name));
    return *link;
}

static const char *text_of(const char *owner, const char *name) {
    const struct value *it = value_named(owner, name, false);
    return it ? it->text : "";
}

static void assign(struct value *it, double number) {
    char text[32];
    struct habits solvers = put_aside();
    snprintf(text, sizeof text, number || !signbit(number) ? "%.17g" : "%.1f", number);
    take_up(solvers);
    free(it->text);
    it->text = kept(strdup(text)), it->is_in_python = false;
}

/* `gain.low = 0` adds to the table of `gain`. */
static char *with_key(const char *table, const char *key, char *text) {
    char *longer;
    int length = table ? (int)strlen(table) - 1 : 1;
    kept(asprintf(&longer, "%.*s%s%s = %s}", length, table ? table : "{", table ? ", " : "", key, text) < 0 ? NULL : longer);
    return free(text), longer;
}

/* A value from the checkpoint comes before a default. */
static void declare_values(const char *owner, const char *params, size_t count, const double *defaults) {
    for (size_t number = 0; owner && params && params[strspn(params, " \t\n")];) {
        char *key = next_part(&params, '='), *text = next_part(&params, ',');
        const char *inner = key;
        char *name = unwrapped(next_part(&inner, '.'), "'\"");
        struct value *it = value_named(owner, name, true);
        if (*inner) text = with_key(it->is_declared ? it->declaration : NULL, inner, text);
        if (!it->is_declared && number++ < count && defaults && !it->text) assign(it, defaults[number - 1]);
        free(key), free(name), free(it->declaration);
        it->declaration = text, it->is_declared = true;
    }
    for (struct value *it = own_values; it; it = it->next)
        if (!it->text) it->text = default_in(it->declaration);
}

/* With no `owner`, all of them. */
static void delete_values(const char *owner) {
    for (struct value **link = &own_values, *it; (it = *link);)
        if (owner && strcmp(it->owner, owner)) link = &it->next;
        else *link = it->next, free(it->owner), free(it->name), free(it->declaration), free(it->text), free(it);
}

/* `kind` is the bridge's method that would read it. */
static bool read_number(const char *text, const char *kind, void *value) {
    char *end;
    if (!*text) return false;
    struct habits solvers = put_aside();
    text = !strcmp(text, "true") ? "1" : !strcmp(text, "false") ? "0" : text;
    long long whole = (errno = 0, strtoll(text, &end, 10));
    bool is_whole = !*end && !errno;
    double real = strtod(text, &end);
    bool fits = !*end;
    if (!strcmp(kind, "get")) *(double *)value = real;
    else if (!strcmp(kind, "get_float")) fits &= !isinf(*(float *)value = (float)real);
    else if (!strcmp(kind, "get_int")) fits = is_whole, *(int64_t *)value = whole;
    else fits = is_whole && (*(int32_t *)value = (int32_t)whole) == whole;
    take_up(solvers);
    return fits;
}

static bool read_text(const char *text, char *value, size_t capacity) {
    size_t length = strlen(text);
    if (length < 2 || length - 2 >= capacity || !strchr("'\"", *text) || strchr(text, '\\')) return false;
    if (strchr(text + 1, *text) != text + length - 1) return false;
    memcpy(value, text + 1, length - 2), value[length - 2] = 0;
    return true;
}

static bool read_array(const char *text, double *numbers, size_t capacity, size_t *count) {
    if (*text != '[') return false;
    char *list = kept(strdup(text)), *rest = NULL;
    const char *between = "[], \t\n";
    bool fits = true;
    size_t found = 0;
    double number;
    for (char *word = strtok_r(list, between, &rest); word && fits; word = strtok_r(NULL, between, &rest), found++)
        if ((fits = read_number(word, "get", &number) && (!numbers || found < capacity)) && numbers) numbers[found] = number;
    free(list);
    if (count) *count = found;
    return fits;
}

/* Replaces `*saved` with the checkpoint of one object, or with no `owner` of all. Gives its length. */
static size_t save_values(const char *owner, char **saved) {
    size_t bytes;
    free(*saved);
    FILE *file = kept(open_memstream(saved, &bytes));
    fprintf(file, "%s%c%lld%c", SAVED_MARK, 0, (long long)unsteered.step, 0);
    for (struct value *it = own_values; it; it = it->next)
        if (!owner || (it->is_declared && !strcmp(it->owner, owner)))
            fprintf(file, "%s%c%s%c%s%c%s%c", it->owner, 0, it->name, 0, it->declaration, 0, it->text, 0);
    fwrite(SAVED_MARK, sizeof SAVED_MARK, 1, file);
    kept(fclose(file) ? NULL : *saved);
    return bytes;
}

/* Whether these are the whole of what save_values wrote. */
static bool is_saved_here(const char *bytes, size_t count) {
    size_t words = 0, mark = sizeof SAVED_MARK;
    for (size_t at = 0; at < count; at++) words += !bytes[at];
    return words % 4 == 3 && count > 2 * mark && !memcmp(bytes, SAVED_MARK, mark) && !memcmp(bytes + count - mark, SAVED_MARK, mark);
}

static void load_values(const char *bytes, size_t count) {
#define NEXT_WORD (at += strlen(at) + 1)
    const char *at = bytes;
    unsteered.step = atoll(NEXT_WORD);
    while (NEXT_WORD < bytes + count - sizeof SAVED_MARK) {
        const char *owner = at;
        struct value *it = value_named(owner, NEXT_WORD, true);
        it->declaration = kept(strdup(NEXT_WORD));
        it->text = kept(strdup(NEXT_WORD));
    }
}

static int checked(int code) {
    if (code) snprintf(message, sizeof message, "the solver's communicator failed with code %d", code);
    return code ? LIVESTEER_FAILED : LIVESTEER_OK;
}

/* As elsewhere, only rank 0's checkpoint counts. */
static int begin_unsteered(const livesteer_comm *comm, const char *resume, size_t count) {
    livesteer_comm *it = &unsteered.comm;
    unsteered.is_on = true, unsteered.step = -1, *it = comm ? *comm : (livesteer_comm){.size = 1};
    if (!it->rank && getenv("OMPI_COMM_WORLD_SIZE"))
        fputs("no rank has LIVESTEER_DIR, so the run is not steered; Open MPI needs `-x LIVESTEER_DIR`\n", stderr);
    int code = it->size > 1 ? it->broadcast(it->data, &count, sizeof count, 0) : 0;
    if (code || !count) return checked(code);
    char *bytes = kept(malloc(count));
    if (!it->rank) memcpy(bytes, resume, count);
    if (it->size == 1 || !(code = it->broadcast(it->data, bytes, (int)count, 0))) load_values(bytes, count);
    free(bytes);
    return checked(code);
}

/* MPI's minimum may drop a NaN, so each value travels with a flag. `*last` becomes true if it is on any rank. */
static int reduce_unsteered(double *numbers, size_t count, bool *last) {
    if (unsteered.comm.size == 1) return LIVESTEER_OK;
    double few[17], *votes = count <= 8 ? few : kept(malloc((2 * count + 1) * sizeof *votes));
    votes[2 * count] = !*last;
    for (size_t at = 0; at < count; at++) votes[at] = (votes[count + at] = !isnan(numbers[at])) ? numbers[at] : 0;
    int code = unsteered.comm.minimum(unsteered.comm.data, votes, (int)(2 * count + 1));
    *last = !votes[2 * count];
    for (size_t at = 0; at < count && !code; at++) numbers[at] = votes[count + at] ? votes[at] : NAN;
    if (votes != few) free(votes);
    return checked(code);
}
