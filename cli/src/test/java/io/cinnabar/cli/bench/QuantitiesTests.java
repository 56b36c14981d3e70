package io.cinnabar.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QuantitiesTests {
    @Test
    void parsesUnits() {
        assertThat(new Quantities.ByteSize().convert("2GB")).isEqualTo(2_000_000_000L);
        assertThat(new Quantities.ByteSize().convert("128KiB")).isEqualTo(131_072);
        assertThat(new Quantities.Count().convert("1.5M")).isEqualTo(1_500_000);
        assertThat(new Quantities.Time().convert("30m")).isEqualTo(Duration.ofMinutes(30));
        assertThat(new Quantities.Time().convert("2")).isEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void namesTheUnitsWhenItRefusesOne() {
        assertThatThrownBy(() -> new Quantities.Count().convert("5GB")).hasMessageContaining("(k m)");
        assertThatThrownBy(() -> new Quantities.Count().convert("-5")).hasMessageContaining("'-5'");
    }
}
