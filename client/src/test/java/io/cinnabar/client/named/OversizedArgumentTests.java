package io.cinnabar.client.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.LineNumbers;
import java.time.LocalDate;
import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A list past its limit is refused before its elements are hashed, which colliding ones make quadratic. */
class OversizedArgumentTests {
    private int readCount;

    @Test
    void tooManyNamedSeatsAreNotRead() {
        List<NamedSeat> seats = createCountingList(index -> new NamedSeat("1", Integer.toString(index)));

        assertThatThrownBy(() -> new NamedLineRequest("1", LocalDate.of(2030, 1, 1), null, null, seats, null, null))
                .hasMessageContaining("seat count=8000");
        assertThat(readCount).isZero();
    }

    @Test
    void lineNumbersAreReadOnlyUpToTheFirstInvalidOne() {
        List<Integer> lineNumbers = createCountingList(index -> index);

        assertThatThrownBy(() -> LineNumbers.copyToSet(lineNumbers)).hasMessageContaining("lineNumber=32");
        assertThat(readCount).isEqualTo(33);
    }

    private <T> List<T> createCountingList(IntFunction<T> elements) {
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                readCount++;
                return elements.apply(index);
            }

            @Override
            public int size() {
                return 8000;
            }
        };
    }
}
